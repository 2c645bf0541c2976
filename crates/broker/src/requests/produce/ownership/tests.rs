use std::collections::BTreeMap;
use std::sync::LazyLock;

use hawser_access::Rights;
use hawser_coordinator::transactions::Source;
use hawser_model::metadata::{ClusterSecret, Record};
use hawser_model::{Offset, ProducerEpoch, Sequence, Timestamp};
use hawser_protocol::batch::{Batch, Builder};
use hawser_protocol::kafka::TopicRef;
use hawser_protocol::kafka::produce::{PartitionData, Request};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::Headers;

use super::super::{Producers, Progress, Stage};
use super::*;
use crate::coordinators::Coordinators;
use crate::fixtures::{OWN, SECOND, fsync, manager, partition, shared, submit, woken};
use crate::requests::Context;
use crate::waiter::Outcome;

/// Two producer ids of one family. Only the user `namesake` has the second.
static IDS: LazyLock<[ProducerId; 2]> = LazyLock::new(|| {
    let (secret, mut seen) = (ClusterSecret::new([7; 16]), BTreeMap::new());
    let mut ids = (1..).map(ProducerId::new);
    ids.find_map(|id| Some([seen.insert(id.of_any_user(&secret), id)?, id])).unwrap()
});

/// A row at which all batches leave memory, but for the headers of the last 16.
const EVICTION: (&str, u16, u32, Option<u64>) = ("(eviction)", 0, 0, None);

/// Each row has a user, an epoch, a sequence, and the offset that is due in answer. The records differ
/// only for the thief. The feature level rises to 5 before the row `upgrade`. A user whose name ends in
/// `?` has given its connection up, and left two copies of the batch on it. Others reconnect after a closure.
///
/// Returns how often the disk was asked for the headers of a search.
#[track_caller]
fn check(upgrade: usize, rows: &[(&str, u16, u32, Option<u64>)]) -> usize {
    let (mut stored, mut searches) = (Vec::<Batch>::new(), 0);
    let mut shared = shared();
    shared.view.cluster.apply(&Record::Secret(ClusterSecret::new([7; 16])));
    let (mut manager, mut producers) = (manager(&mut shared), Producers::default());
    let mut coordinators = Coordinators::new(shared.view.config.producer_id_key);
    let (anonymous, mut reconnected) = (User::anonymous(), Vec::new());
    let rights = Rights::of(&anonymous, [127, 0, 0, 1].into(), shared.view.cluster.access());
    for (row, &(name, epoch, sequence, due)) in rows.iter().enumerate() {
        if row == upgrade {
            shared.view.cluster.apply(&Record::FeatureLevel(FAMILIES));
        }
        let log = manager.replicas().leading(OWN, &partition()).unwrap().log;
        let next = Offset::new(stored.len() as u64);
        stored.extend(log.in_memory(next..log.end()).into_iter().flatten().cloned());
        if name == EVICTION.0 {
            woken(&mut shared.out);
            let effects = submit(&mut shared, &mut manager);
            fsync(&mut shared, &mut manager, &effects);
            shared.view.config.settings.tail_bytes = 0;
            manager.shorten_tails(&shared.view);
            manager.settle_replicas(&mut shared.env());
            continue;
        }
        let (waits, name) = (!name.ends_with('?'), name.trim_end_matches('?'));
        let user = User { name: name.into(), proof: Proof::Certificate, is_super: true };
        let user = if name.is_empty() { &anonymous } else { &user };
        let value: &[u8] = if name == "thief" { b"forged" } else { b"scan" };
        let (epoch, sequence) = (ProducerEpoch::new(epoch), Some(Sequence::new(sequence)));
        let batch = Builder::new().producer(Stamp {
            id: IDS[usize::from(name == "namesake")],
            epoch,
            sequence,
        });
        let batch = batch.record(Timestamp::new(0), None, Some(value)).finish();
        let mut send = |is_reconnected: bool| {
            let (topic, batch) = (TopicRef::Name("scans".into()), Ok(batch.clone()));
            let partitions = [PartitionData { topic, index: 0, batch }].into();
            let request = Request { transactional_id: None, acks: -1, timeout: SECOND, partitions };
            let opened_at = shared.view.now() + SECOND * is_reconnected.into();
            let source = Source { connection: 1, opened_at, ..Source::default() };
            let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
            let connection = (source, Default::default(), Default::default());
            let mut progress =
                producers.handle(cx, connection, (user, rights.as_ref().unwrap()), 9, request);
            let end = Offset::new(stored.len() as u64);
            while let Progress::Wait(request) = progress {
                let outcome = match request.batches[0].1 {
                    Stage::Identifying(..) => {
                        Outcome::Read(Chunk { range: Offset::ZERO..end, batches: stored.clone() })
                    }
                    Stage::Searching(..) => {
                        searches += 1;
                        Outcome::ReadHeaders(Headers {
                            headers: stored.iter().map(|it| it.header).collect(),
                            end,
                        })
                    }
                    _ => return Progress::Wait(request),
                };
                let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
                progress = producers.resume(cx, request, 0, outcome);
            }
            progress
        };
        let mut progress = send(reconnected.contains(&name));
        if matches!(progress, Progress::Respond(hawser_protocol::kafka::Response::HangUp)) {
            assert!(!reconnected.contains(&name), "a second closure in row {row}");
            assert!(
                rows.iter().all(|it| it.0 != "namesake"),
                "a closure for a stranger in row {row}"
            );
            reconnected.extend(waits.then_some(name));
            progress = send(waits);
        }
        let answer = match progress {
            Progress::Wait(it) if let Stage::Committing { base, .. } = it.batches[0].1 => {
                Some(base)
            }
            _ => None,
        };
        assert_eq!(answer, due.map(Offset::new), "in row {row}");
    }
    searches
}

#[test]
fn a_producer_from_before_logins_goes_on_and_cannot_be_fenced_by_another_user() {
    let mut rows = vec![("", 0, 0, Some(0)), ("", 0, 1, Some(1)), ("thief", 32_000, 0, Some(2))];
    let answers = [(1, 1), (2, 3), (0, 0), (2, 3), (3, 4)];
    rows.extend(answers.map(|(sequence, offset)| ("truck", 0, sequence, Some(offset))));
    rows.push(("truck", 0, 5, None));
    (0..=rows.len()).for_each(|upgrade| _ = check(upgrade, &rows));
}

#[test]
fn a_producer_is_the_same_under_a_new_login_and_back_under_the_old() {
    for (blue, green) in [("blue", "green"), ("blue", ""), ("", "green")] {
        let mut rows = vec![(blue, 0, 0, Some(0)), (green, 0, 0, Some(0)), (green, 0, 2, None)];
        // Only a state from before logins is certain to be the producer's own.
        rows.extend((!blue.is_empty()).then_some((green, 0, 1, None)));
        rows.extend([
            (green, 0, 1, Some(1)),
            (blue, 0, 1, Some(1)),
            (blue, 0, 2, None),
            (blue, 0, 2, Some(2)),
            (green, 0, 2, Some(2)),
            (blue, 0, 3, Some(3)),
            (blue, 0, 0, Some(0)),
        ]);
        check(0, &rows);
    }
}

#[test]
fn a_thief_that_comes_first_or_runs_ahead_changes_nothing_for_the_producer() {
    let writes = [("thief", 0, 0), ("truck", 0, 0), ("thief", 0, 1), ("truck", 0, 1)];
    let writes = writes.into_iter().chain([("thief", 9, 0), ("truck", 0, 2)]);
    let mut rows = Vec::from_iter(writes.zip(0..).map(|(it, at)| (it.0, it.1, it.2, Some(at))));
    rows.extend([("new", 0, 3, None), ("new", 0, 3, Some(6))]);
    check(0, &rows);
}

#[test]
fn retries_are_known_and_fenced_epochs_refused_across_the_upgrade() {
    let rows = [(2, 0, Some(0)), (1, 0, None), (2, 0, Some(0)), (2, 1, Some(1)), (2, 0, Some(0))];
    check(1, &rows.map(|(epoch, sequence, due)| ("truck", epoch, sequence, due)));
}

#[test]
fn a_fenced_epoch_is_refused_although_the_next_one_came_under_a_new_login() {
    check(0, &[("blue", 0, 0, Some(0)), ("green", 1, 0, Some(1)), ("blue?", 0, 1, None)]);
}

#[test]
fn a_delayed_copy_is_dropped_although_its_original_came_long_ago_under_a_new_login() {
    for delayed in [0, 1] {
        let login = |sequence| if sequence < delayed { "blue" } else { "green" };
        let mut rows = Vec::from_iter((0..7).map(|it| (login(it), 0, it, Some(it.into()))));
        if delayed > 0 {
            rows.insert(1, ("green", 0, 1, None));
        }
        rows.extend([EVICTION, ("blue?", 0, delayed, None), ("green", 0, 7, Some(7))]);
        check(0, &rows);
    }
}

#[test]
fn anothers_lead_in_sequences_costs_a_producer_only_one_connection() {
    let writes = [("thief", 0), ("thief", 1), ("truck", 0), ("thief", 2), ("truck?", 1)];
    check(0, &Vec::from_iter(writes.iter().zip(0..).map(|(it, at)| (it.0, 0, it.1, Some(at)))));
}

#[test]
fn a_newcomer_waits_for_no_search_through_a_strangers_batches_and_for_one_through_a_thiefs() {
    for (other, searches) in [("namesake", 0), ("thief", 1)] {
        let mut rows = Vec::from_iter((0..30).map(|it| (other, 0, it, Some(it.into()))));
        rows.extend([EVICTION, ("truck", 0, 0, Some(30)), (other, 0, 30, Some(31))]);
        rows.extend([EVICTION, ("truck", 0, 1, Some(32))]);
        assert_eq!(check(0, &rows), searches, "after a {other}");
    }
}

#[test]
fn anothers_later_epoch_costs_a_producer_only_one_connection() {
    let writes = [("thief", 1, 0), ("truck", 0, 0), ("thief", 1, 1), ("truck?", 0, 1)];
    check(0, &Vec::from_iter(writes.iter().zip(0..).map(|(it, at)| (it.0, it.1, it.2, Some(at)))));
}

#[test]
fn a_thiefs_new_epochs_cost_a_producer_no_further_connection() {
    let writes =
        [("truck", 0, 0), ("thief", 1, 0), ("truck", 0, 1), ("thief", 2, 0), ("truck", 0, 2)];
    check(0, &Vec::from_iter(writes.iter().zip(0..).map(|(it, at)| (it.0, it.1, it.2, Some(at)))));
}

#[test]
fn an_old_first_batch_is_not_appended_again_under_a_new_login() {
    for (batches, searches) in [(6, 0), (30, 1)] {
        let mut rows = Vec::from_iter((0..batches).map(|it| ("blue", 0, it, Some(it.into()))));
        rows.extend([EVICTION, ("green", 0, 0, Some(0))]);
        assert_eq!(check(0, &rows), searches);
    }
}

#[test]
fn anothers_due_sequence_lets_no_later_batch_in_first() {
    let retries = [("truck", 0, 0, Some(1)), ("truck", 0, 1, Some(2))];
    check(0, &[[("thief", 0, 0, Some(0)), ("truck", 0, 1, None)], retries].concat());
}
