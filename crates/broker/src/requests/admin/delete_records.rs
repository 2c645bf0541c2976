//! DeleteRecords: advances a partition's log start offset.
//!
//! The request is answered only when the controller has committed the new offset and half of the brokers
//! have stored it, so that no crash, failover or recovery can bring the records back.
//! Where clients log in, it is checked again once this broker
//! has caught up with the controller, since a broker that is cut off may not know of a revocation.

use std::fmt;
use std::net::IpAddr;
use std::time::Duration;

use hawser_access::Operation::Delete;
use hawser_access::{Rights, User};
use hawser_model::{Instant, Offset, ReplicaId};
use hawser_protocol::kafka::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use hawser_protocol::kafka::messages::{DeleteRecordsRequest, DeleteRecordsResponse, TopicName};
use hawser_protocol::kafka::{self, ErrorCode, Response, StrBytes, TopicRef};
use hawser_protocol::peer::admin::Request;

use crate::clock::TICK;
use crate::replicas::Leading;
use crate::requests::connections::Connection;
use crate::requests::context::{Context, Progress};
use crate::requests::wire::{by_topic, code_of};
use crate::waiter::Outcome;

/// The offset with which a client asks to delete all committed records.
pub const HIGH_WATERMARK: i64 = -1;
const MIN_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct DeleteRecords {
    deadline: Instant,
    /// Who asked, while the request waits for this broker's users and ACLs to be up to date.
    unchecked: Option<Author>,
    /// The deletions are done, and wait only to be stored.
    is_storing: bool,
    deletions: Vec<(StrBytes, i32, Result<Stage, ErrorCode>)>,
}

struct Author(User, IpAddr);

/// Leaves out the user's credential.
impl fmt::Debug for Author {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.name.fmt(f)
    }
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// Waits for the leader to be confirmed, with the offset that the client sent, and the log's end
    /// at a time when the client still waited. No later record is deleted.
    Confirming(ReplicaId, i64, Offset),
    /// Waits for the controller to commit this log start offset.
    Proposing(ReplicaId, Offset),
    /// Waits to propose it again.
    Pausing(ReplicaId, Offset),
    Done(Offset),
}

pub fn handle(
    cx: &mut Context,
    sender: &Connection,
    rights: &Rights,
    request: DeleteRecordsRequest,
) -> Progress<DeleteRecords> {
    let timeout = kafka::timeout(request.timeout_ms).max(MIN_TIMEOUT);
    let asked = request
        .topics
        .iter()
        .flat_map(|topic| topic.partitions.iter().map(|it| (&topic.name.0, it)));
    let deletions = Vec::from_iter(asked.map(|(topic, asked)| {
        let leader = leader(cx, rights, topic, asked.partition_index);
        (
            topic.clone(),
            asked.partition_index,
            leader.map(|it| Stage::Confirming(it.replica_id, asked.offset, it.log.end())),
        )
    }));
    let now = cx.view.now();
    let must_check =
        cx.view.config.security.authenticates && deletions.iter().any(|it| it.2.is_ok());
    let unchecked = must_check.then(|| Author(sender.user.clone(), sender.client));
    let request =
        DeleteRecords { deadline: now + timeout, unchecked, is_storing: false, deletions };
    if must_check {
        cx.ask(Some(0), Request::Barrier, patience(cx, request.deadline));
        return Progress::Wait(request);
    }
    request.confirm_leaders(cx)
}

/// While no controller answers, the request soon fails and is retried. Otherwise it would hold up the
/// client's later requests, and Kafka Streams sends one every 30 s.
fn patience(cx: &Context, deadline: Instant) -> Duration {
    if cx.is_controller_unreachable() {
        MIN_TIMEOUT
    } else {
        MIN_TIMEOUT.max(deadline - cx.view.now())
    }
}

fn leader<'a>(
    cx: &'a Context,
    rights: &Rights,
    topic: &StrBytes,
    index: i32,
) -> Result<Leading<'a>, ErrorCode> {
    let named = cx.view.find_for(rights, Delete, &TopicRef::Name(topic.clone()), index)?;
    named.check_open_to_clients()?;
    if !named.topic.settings.cleanup.delete {
        return Err(ErrorCode::PolicyViolation);
    }
    cx.leading(named.partition)
}

impl DeleteRecords {
    pub fn resume(mut self, cx: &mut Context, place: usize, outcome: Outcome) -> Progress<Self> {
        if let Some(author) = self.unchecked.take() {
            return self.check_again(cx, author, outcome.answer().is_some());
        }
        if self.is_storing {
            if outcome.answer().is_none() {
                self.done().for_each(|stage| *stage = Err(ErrorCode::RequestTimedOut));
            }
            return cx.complete(self, Self::into_response);
        }
        let (_, _, stage) = &mut self.deletions[place];
        *stage = stage.and_then(|stage| advance(cx, place, stage, outcome, self.deadline));
        if cx.waits() == 0 && cx.view.cluster.brokers_store_everything() && self.done().count() > 0
        {
            self.is_storing = true;
            cx.ask(Some(0), Request::AdvanceLogStarts(Vec::new()), patience(cx, self.deadline));
        }
        cx.complete(self, Self::into_response)
    }

    fn done(&mut self) -> impl Iterator<Item = &mut Result<Stage, ErrorCode>> {
        let stages = self.deletions.iter_mut().map(|(_, _, stage)| stage);
        stages.filter(|stage| matches!(stage, Ok(Stage::Done(_))))
    }

    fn check_again(
        mut self,
        cx: &mut Context,
        author: Author,
        is_up_to_date: bool,
    ) -> Progress<Self> {
        let Some(rights) = Rights::of(&author.0, author.1, cx.view.cluster.access()) else {
            return Progress::Respond(Response::HangUp);
        };
        for (topic, index, stage) in &mut self.deletions {
            let Ok(Stage::Confirming(before, ..)) = *stage else { continue };
            match leader(cx, &rights, topic, *index) {
                Err(code) => *stage = Err(code),
                Ok(_) if !is_up_to_date => *stage = Err(ErrorCode::RequestTimedOut),
                // The topic may have been deleted and created again.
                Ok(now) if now.replica_id != before => *stage = Err(ErrorCode::NotLeaderOrFollower),
                Ok(_) => {}
            }
        }
        self.confirm_leaders(cx)
    }

    fn confirm_leaders(self, cx: &mut Context) -> Progress<Self> {
        for (place, (_, _, stage)) in self.deletions.iter().enumerate() {
            if let Ok(Stage::Confirming(replica_id, ..)) = *stage {
                cx.confirm_leader(place, replica_id);
            }
        }
        cx.complete(self, Self::into_response)
    }

    fn into_response(self) -> DeleteRecordsResponse {
        let rows = self.deletions.into_iter().map(|(topic, index, stage)| {
            let start = if let Ok(Stage::Done(start)) = stage { start.to_wire() } else { -1 };
            let row = DeleteRecordsPartitionResult::default().with_partition_index(index);
            (topic, row.with_low_watermark(start).with_error_code(code_of(&stage)))
        });
        let topics = by_topic(rows).map(|(name, rows)| {
            DeleteRecordsTopicResult::default().with_name(TopicName(name)).with_partitions(rows)
        });
        DeleteRecordsResponse::default().with_topics(topics.collect())
    }
}

fn advance(
    cx: &mut Context,
    place: usize,
    stage: Stage,
    outcome: Outcome,
    deadline: Instant,
) -> Result<Stage, ErrorCode> {
    let (replica_id, start) = match (stage, outcome) {
        (Stage::Confirming(replica_id, before, end), Outcome::Confirmed(true)) => {
            (replica_id, wanted_start(cx, replica_id, before, end)?)
        }
        (Stage::Proposing(replica_id, start), _)
            if let Some(it) = cx.replicas().as_leading(replica_id) =>
        {
            if it.log.earliest() >= start {
                return Ok(Stage::Done(it.log.earliest()));
            } else if cx.view.now() >= deadline || cx.is_controller_unreachable() {
                return Err(ErrorCode::RequestTimedOut);
            }
            cx.sleep(place, TICK);
            return Ok(Stage::Pausing(replica_id, start));
        }
        (Stage::Pausing(replica_id, start), _) => (replica_id, start),
        _ => return Err(ErrorCode::NotLeaderOrFollower),
    };
    cx.delete_records(Some(place), replica_id, start);
    Ok(Stage::Proposing(replica_id, start))
}

fn wanted_start(
    cx: &mut Context,
    replica_id: ReplicaId,
    before: i64,
    end: Offset,
) -> Result<Offset, ErrorCode> {
    let leading = cx.replicas().as_leading(replica_id);
    let Leading { leader, log, .. } = leading.ok_or(ErrorCode::NotLeaderOrFollower)?;
    let (asked, committed) = (Offset::from_wire(before), log.committed().min(end));
    match asked {
        Some(offset) if offset <= committed => Ok(offset),
        _ if !leader.knows_high_watermark(log) => {
            // On full disks, a new leader can learn its high watermark only after some space is
            // freed. So it deletes what it already knows to be committed.
            if asked.map_or(before == HIGH_WATERMARK, |offset| offset <= log.end()) {
                cx.delete_records(None, replica_id, committed);
            }
            Err(ErrorCode::NotLeaderOrFollower)
        }
        None if before == HIGH_WATERMARK => Ok(committed),
        _ => Err(ErrorCode::OffsetOutOfRange),
    }
}
