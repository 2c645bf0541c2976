//! Tells a broker's repeat of an admin request from a new request.
//!
//! A broker repeats a request until it is answered, and a repeat may arrive at any later time, at
//! any later controller. Carried out again, it would undo whatever was decided in between.
//!
//! # Invariant
//!
//! A request that can change anything is served at most once, even if it changed nothing when it
//! was served. A request that is too old to tell is not served, and its client gets a timeout.

use std::collections::VecDeque;

use bytes::Bytes;
use hawser_model::FeatureLevel;
use hawser_protocol::peer::admin::{Plan, Reply};
use hawser_protocol::peer::control::AskId;

pub const REMEMBERED_REPLIES: usize = 256;
/// Of a longer reply, the log keeps only that there was one.
const LONGEST_REMEMBERED_REPLY_BYTES: usize = 16 << 10;
/// Of the moves of a long plan, and of its remarks.
const REMEMBERED_LINES: usize = 16;
/// Several times the brokers of the largest cluster, so only processes that are long dead drop out.
const REMEMBERED_PROCESSES: usize = 4096;

/// For each broker process, the latest of its requests whose reply has been forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Forgotten {
    latest: VecDeque<AskId>,
}

impl Forgotten {
    pub fn add(&mut self, id: AskId) {
        let place = self.latest.iter().rposition(|it| it.boot == id.boot);
        let earlier = place.and_then(|place| self.latest.remove(place));
        self.latest.push_back(earlier.map_or(id, |earlier| earlier.max(id)));
        if self.latest.len() > REMEMBERED_PROCESSES {
            self.latest.pop_front();
        }
    }

    pub fn may_include(&self, id: AskId) -> bool {
        self.latest.iter().any(|it| it.boot == id.boot && it.serial >= id.serial)
    }
}

/// The bytes of a reply as the log keeps them. Long plans are cut short. The bytes are empty if it is
/// too long even so.
pub fn to_keep(reply: &Reply, level: FeatureLevel) -> Bytes {
    let encode = |reply: &Reply| {
        let bytes = hawser_format::encode(reply, level);
        Some(bytes).filter(|it| it.len() <= LONGEST_REMEMBERED_REPLY_BYTES)
    };
    let shortened = || {
        let Reply::Plans(plans) = reply else { return None };
        let summaries = plans.iter().map(|it| it.as_ref().map(summary).map_err(Clone::clone));
        encode(&Reply::Plans(summaries.collect()))
    };
    encode(reply).or_else(shortened).unwrap_or_default()
}

fn summary(plan: &Plan) -> Plan {
    let mut remarks = Vec::from_iter(plan.remarks.iter().take(REMEMBERED_LINES).cloned());
    if plan.moves.len() > REMEMBERED_LINES {
        remarks.push(format!("these are only the first of {} moves", plan.moves.len()));
    }
    let moves = plan.moves.iter().take(REMEMBERED_LINES).cloned().collect();
    Plan { moves, remarks, ..Plan::default() }
}

hawser_format::schema! {
    struct Forgotten { 0 latest: VecDeque<AskId> }
}
