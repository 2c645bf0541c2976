//! Transactional ids that have long been idle take little memory, and lose nothing.

use std::ops::Range;

use hawser_coordinator::transactions::{Call, Filter, MAY_BE_LATE, Source};
use hawser_coordinator::{Cursor, Machine, Reply, Transactions};
use hawser_model::ProducerIdentity;
use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::kafka::ErrorCode::{self, *};
use hawser_protocol::peer::transaction::Protocol::V1;
use hawser_protocol::peer::transaction::{Claim, OpenTransaction};

use crate::stage::{DAY, SECOND, Stage, at};
use crate::transactions::end;

/// It has room for 500 ids that are live.
const BUDGET_BYTES: usize = 256 << 10;

fn call(
    stage: &mut Stage<Transactions>,
    id: usize,
    call: Call,
) -> Result<ProducerIdentity, ErrorCode> {
    call_on(stage, None, id, call)
}

/// The connection is as old as the coordinator.
fn call_on(
    stage: &mut Stage<Transactions>,
    connection: Option<u64>,
    id: usize,
    call: Call,
) -> Result<ProducerIdentity, ErrorCode> {
    let source = connection.map(|connection| Source { connection, ..Source::default() });
    let id = format!("billing-sink-{}-{}", id % 8, id / 8);
    let ticket = stage.ask(|ids, context, ticket| ids.call(context, &id, ticket, source, call));
    match stage.reply(ticket) {
        Some(Reply::Granted(granted)) => Ok(granted.producer),
        Some(Reply::Refused(code)) => Err(*code),
        other => panic!("{other:?} answers no call"),
    }
}

/// Commits one transaction under each of these ids, as Flink does.
fn checkpoint(stage: &mut Stage<Transactions>, ids: Range<usize>) -> Vec<ProducerIdentity> {
    let scans = stage.topic("scans", 1);
    let all = Vec::from_iter(stage.cluster.topic(scans).unwrap().partitions().map(|it| it.0));
    let commit = |id| {
        let producer = call(stage, id, Call::Init { timeout: SECOND, former: None }).unwrap();
        call(stage, id, Call::Add { producer, partitions: all.clone() }).unwrap();
        call(stage, id, end(producer, Commit, V1)).unwrap();
        let receipt = stage.deliveries.pop().unwrap();
        stage.act(|ids, context| ids.delivered(context, &receipt));
        stage.pass(SECOND);
        producer
    };
    ids.map(commit).collect()
}

fn with_ids(count: usize) -> (Stage<Transactions>, Vec<ProducerIdentity>) {
    let mut stage = Stage::<Transactions>::new();
    stage.settings.memory_bytes = BUDGET_BYTES;
    let producers = checkpoint(&mut stage, 0..count);
    (stage, producers)
}

fn count_listed(stage: &mut Stage<Transactions>) -> usize {
    let (mut cursor, mut listed) = (Cursor::Start, Vec::new());
    let all = stage.act(|_, context| Filter::new(&Default::default(), context.workload)).unwrap();
    while cursor != Cursor::End {
        listed.extend(stage.act(|ids, context| ids.list(context, &mut cursor, &all)));
    }
    assert!(listed.is_sorted_by(|a, b| a.transactional_id < b.transactional_id));
    listed.len()
}

#[test]
fn a_coordinator_keeps_many_more_idle_ids_than_live_ones_and_knows_how_each_ended() {
    let (mut stage, producers) = with_ids(3000);
    for _ in 0..2 {
        assert_eq!(count_listed(&mut stage), 3000);
        let first = stage.machine.describe("billing-sink-0-0", &stage.cluster).unwrap();
        assert_eq!(first.transaction_state.as_str(), "CompleteCommit");
        for (id, &producer) in producers.iter().enumerate() {
            assert_eq!(call(&mut stage, id, end(producer, Abort, V1)), Err(InvalidTxnState));
            assert_eq!(call(&mut stage, id, end(producer, Commit, V1)), Ok(producer));
        }
        stage.fail_over();
    }
}

#[test]
fn ids_whose_transactions_had_many_partitions_take_little_more() {
    let (mut stage, _) = with_ids(0);
    stage.topic("scans", 256);
    checkpoint(&mut stage, 0..600);
    assert_eq!(count_listed(&mut stage), 600);
}

#[test]
fn a_dormant_id_expires_on_time_and_gives_its_room_back() {
    let (mut stage, _) = with_ids(2000);
    stage.pass(DAY);
    checkpoint(&mut stage, 2000..3000);

    stage.pass(6 * DAY - 3100 * SECOND);
    assert_eq!(count_listed(&mut stage), 3000);
    stage.pass(3100 * SECOND);
    assert_eq!(count_listed(&mut stage), 1000);
    stage.fail_over();
    assert_eq!(count_listed(&mut stage), 1000);
    stage.pass(2 * DAY);
    assert_eq!(count_listed(&mut stage), 0);

    checkpoint(&mut stage, 3000..6000);
}

#[test]
fn a_partition_that_has_lost_a_marker_is_told_a_dormant_ids_outcome() {
    let (mut stage, producers) = with_ids(1000);
    let open = OpenTransaction {
        is_unmarked: false,
        partition: at(stage.topic("scans", 1), 0),
        producer: producers[3].id,
        last_marker: Default::default(),
        spans_loss: true,
        is_next: true,
    };

    let ticket = stage.ask(|ids, context, ticket| ids.claim(context, ticket, &[open]));

    let Some(Reply::Claims(claims)) = stage.reply(ticket) else { panic!("no claims") };
    assert!(
        matches!(claims[..], [(_, Claim::Retired { outcome: Some(Commit), .. })]),
        "{claims:?}"
    );
}

/// So many that some become dormant during the load, both before the loss is met and after.
#[test]
fn a_loss_fences_just_the_dormant_producers_that_came_before_it() {
    let mut stage = Stage::<Transactions>::new();
    let mut producers = checkpoint(&mut stage, 0..68_000);
    let loss_at = stage.log.len();
    producers.extend(checkpoint(&mut stage, 68_000..72_000));

    stage.machine = Transactions::default();
    for (place, entry) in stage.log.iter().enumerate() {
        if place == loss_at {
            stage.machine.replay_truncation();
        }
        stage.machine.replay(entry).unwrap();
    }
    stage.act(Transactions::resume);

    assert_eq!(count_listed(&mut stage), 72_000);
    for (id, &producer) in producers.iter().enumerate() {
        let expected = if id < 68_000 { Err(ProducerFenced) } else { Ok(producer) };
        assert_eq!(call(&mut stage, id, end(producer, Commit, V1)), expected, "{id}");
    }
}

/// A call that needs a probe would not vouch for the write behind it.
#[test]
fn a_dormant_id_still_trusts_the_connection_of_its_last_end() {
    let (mut stage, _) = with_ids(0);
    let producer = call(&mut stage, 0, Call::Init { timeout: SECOND, former: None }).unwrap();
    call_on(&mut stage, Some(1), 0, end(producer, Abort, V1)).unwrap();
    checkpoint(&mut stage, 1..3000);

    let add = Call::Add { producer, partitions: Vec::new() };
    let answers = [2, 1].map(|on| call_on(&mut stage, Some(on), 0, add.clone()));
    assert_eq!(answers, [Err(MAY_BE_LATE), Ok(producer)]);
}
