//! Plays one script to Hawser and to Apache Kafka, and compares their answers field by field.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use anyhow::{Result, ensure};
use bytes::{Bytes, BytesMut};
use hawser_protocol::kafka::client::{self, Call};
use hawser_protocol::kafka::{ErrorCode, SERVED};

use crate::{Admin, Subject, retry};

/// Wording, addresses and ids, which no two clusters share.
const INCIDENTAL: &[&str] = &[
    "client_host",
    "cluster_id",
    "error_message",
    "batch_index_error_message",
    "last_timestamp",
    "leader",
    "log_dir",
    "member_id",
    "port",
    "producer_id",
    "throttle_time_ms",
    "topic_id",
    "transaction_start_time_ms",
    "unknown_tagged_fields",
];

/// These mean "ask again", and depend on timing.
const PASSING: [ErrorCode; 4] = [
    ErrorCode::CoordinatorLoadInProgress,
    ErrorCode::CoordinatorNotAvailable,
    ErrorCode::NotCoordinator,
    ErrorCode::ConcurrentTransactions,
];

/// A conversation with a cluster of one broker.
pub struct Transcript {
    pub admin: Admin,
    /// By "question: path.of.field".
    answers: BTreeMap<String, String>,
    /// Each request so far, in every served version that can express it.
    pub frames: Vec<Bytes>,
}

pub type Script = fn(&mut Transcript) -> Result<()>;

impl Transcript {
    pub fn of(script: Script, cluster: &Subject) -> Result<Self> {
        let (answers, frames) = Default::default();
        let mut transcript = Self { admin: cluster.admin(), answers, frames };
        script(&mut transcript).map(|()| transcript)
    }

    /// Asks on a new connection, and notes the answer. `None` if the broker hangs up.
    pub fn ask<C: Call<Response: Debug>>(
        &mut self,
        question: &str,
        version: i16,
        request: &C,
    ) -> Option<C::Response> {
        let served = SERVED.iter().filter(|(key, _)| *key as i16 == C::KEY);
        for version in served.flat_map(|(_, versions)| versions.clone()) {
            let mut frame = BytesMut::new();
            if client::encode_request(request, version, 0, &mut frame).is_ok() {
                self.frames.push(frame.freeze());
            }
        }
        let outcome = retry(|| {
            let response = self.admin.connect(1)?.call(version, request).ok();
            let fields = flatten(&format!("{response:#?}"));
            let is_passing =
                |value: &String| PASSING.iter().any(|it| *value == it.code().to_string());
            let mut codes = fields.iter().filter(|(path, _)| path.ends_with("error_code"));
            ensure!(!codes.any(|(_, value)| is_passing(value)), "{question}: {response:?}");
            Ok((response, fields))
        });
        let (response, fields) = outcome.expect("the broker stays up, and comes to an answer");
        let entries =
            fields.into_iter().map(|(path, value)| (format!("{question}: {path}"), value));
        self.answers.extend(entries);
        response
    }
}

/// Fails on any difference but the `known` ones, and on any of those that is no more. Each is a
/// question, and a part of the paths of its fields that differ. Either may be empty, for any.
pub fn compare(script: Script, known: &[(&str, &str)]) -> Result<()> {
    let play = |cluster: Subject| -> Result<_> {
        let transcript = Transcript::of(script, &cluster)?;
        cluster.finish().map(|()| transcript.answers)
    };
    let (theirs, ours) = (play(Subject::kafka(1)?)?, play(Subject::start(1)?)?);

    let (mut complaints, mut unseen) = (Vec::new(), BTreeSet::from_iter(known));
    for key in ours.keys().chain(theirs.keys()).collect::<BTreeSet<_>>() {
        let (question, path) = key.split_once(": ").expect("ask joined them so");
        let [ours, theirs] = [&ours, &theirs].map(|side| side.get(key).map_or("absent", |it| it));
        if ours == theirs {
            continue;
        }
        match known.iter().find(|it| ["", question].contains(&it.0) && path.contains(it.1)) {
            Some(difference) => drop(unseen.remove(difference)),
            None => complaints.push(format!("{key} is {ours}, but Kafka's is {theirs}")),
        }
    }
    complaints.extend(unseen.iter().map(|known| format!("{known:?} no longer differs")));
    ensure!(complaints.is_empty(), "\n{}", complaints.join("\n"));
    Ok(())
}

/// The leaves of a value printed with `{:#?}`, each under its path of field names and positions.
fn flatten(printed: &str) -> BTreeMap<String, String> {
    let mut leaves = BTreeMap::new();
    // For each open bracket: its part of the path, and its elements so far if it is a list.
    let mut open: Vec<(String, Option<usize>)> = Vec::new();
    for line in printed.lines().map(|line| line.trim().trim_end_matches(',')) {
        if matches!(line, ")" | "]" | "}") {
            open.pop();
            continue;
        }
        let (part, value) = match (open.last_mut(), line.split_once(": ")) {
            (Some((_, Some(count))), _) => (std::mem::replace(count, *count + 1).to_string(), line),
            (_, Some((field, value))) if !field.contains('"') => (field.to_owned(), value),
            _ => (String::new(), line),
        };
        open.push((part, value.ends_with('[').then_some(0)));
        if !value.ends_with(['(', '[', '{']) {
            let path: Vec<&str> =
                open.iter().map(|it| &*it.0).filter(|it| !it.is_empty()).collect();
            if !path.iter().any(|part| INCIDENTAL.contains(part)) {
                leaves.insert(path.join("."), value.to_owned());
            }
            open.pop();
        }
    }
    leaves
}

#[cfg(test)]
mod tests {
    use hawser_protocol::kafka::messages::FindCoordinatorResponse;
    use hawser_protocol::kafka::messages::find_coordinator_response::Coordinator;

    use super::*;

    #[test]
    fn every_field_is_kept_under_its_path_unless_it_is_incidental() {
        let second = Coordinator::default().with_node_id(7.into()).with_port(9092);
        let coordinators = vec![Coordinator::default(), second];
        let response = FindCoordinatorResponse::default().with_coordinators(coordinators);
        let fields = flatten(&format!("{response:#?}"));
        assert_eq!(fields["coordinators.1.node_id"], "7");
        assert!(!fields.contains_key("coordinators.1.port"));
    }
}
