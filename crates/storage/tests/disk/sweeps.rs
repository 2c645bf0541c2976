//! Reads of unsorted batches share their passes over the journal.

use std::collections::BTreeMap;

use hawser_model::{NodeId, Offset, ReplicaId};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{Change, Command, Completion, FetchPart, Neighbourhood, Options};
use hawser_storage::{Priority, ReadId, WorkQueue};

use crate::rig::*;

const REPLICAS: u64 = 90;
const COMMITS: u64 = 300;
/// In each group commit it has so many batches, and any other replica has one.
const BUSY: (u64, u64) = (0, 10);

fn replica(number: u64) -> ReplicaId {
    ReplicaId::new(100 + number)
}

fn leaders() -> impl Iterator<Item = u64> {
    (0..REPLICAS).step_by(3)
}

fn end_after(commits: u64, number: u64) -> u64 {
    commits * if number == BUSY.0 { BUSY.1 } else { 1 }
}

/// About 10 MB in five journal files. Every third replica is a leader.
fn fleet() -> Rig {
    let mut rig = Rig::keeping_in(".journal", Options { journal_file_bytes: 4 << 20, ..quiet() });
    for number in 0..REPLICAS {
        let (replica_id, leader) = (replica(number), (number % 3 > 0).then_some(NodeId::new(2)));
        rig.write(Change::Create { replica_id, partition: partition(replica_id) });
        let neighbourhood = Neighbourhood { leader, ..Default::default() };
        rig.submit(Command::SetNeighbourhood { replica_id, neighbourhood });
    }
    for commit in 0..COMMITS {
        let append = |number| {
            let range = end_after(commit, number)..end_after(commit + 1, number);
            let committed = Offset::new(range.end);
            Change::Append {
                replica_id: replica(number),
                batches: batches(range).into(),
                committed,
            }
        };
        rig.queue((0..REPLICAS).map(append).collect());
        rig.run();
    }
    rig.checkpoint();
    rig.heard.clear();
    rig
}

fn answers(rig: &mut Rig) -> Vec<(u64, Chunk)> {
    rig.take(|it| match it {
        Completion::Read { id, result } => Some((id.0, result.unwrap())),
        _ => None,
    })
}

/// Checks a chunk, and returns the offset after it.
fn after(chunk: &Chunk, from: u64) -> u64 {
    assert_eq!(chunk.batches, batches(from..chunk.range.end.get()));
    chunk.range.end.get()
}

/// One Fetch from these offsets, which it advances. Returns the bytes that it got.
fn fetch(rig: &mut Rig, next: &mut BTreeMap<u64, u64>, max_bytes: [u32; 2]) -> usize {
    let part = |(&number, &from)| FetchPart {
        id: ReadId(number),
        replica_id: replica(number),
        range: offsets(from..end_after(COMMITS, number)),
        max_bytes: max_bytes[0],
    };
    let parts = Vec::from_iter(next.iter().map(part).filter(|it| !it.range.is_empty()));
    let asked = parts.len();
    rig.submit(Command::Fetch { parts, max_bytes: max_bytes[1] });
    while rig.work(WorkQueue::Reads) {}
    let answers = answers(rig);
    assert_eq!(answers.len(), asked);
    for (number, chunk) in &answers {
        next.insert(*number, after(chunk, next[number]));
    }
    answers.iter().flat_map(|(_, chunk)| &chunk.batches).map(|it| it.size()).sum()
}

/// The operations and the bytes that something takes.
fn cost(rig: &mut Rig, act: impl FnOnce(&mut Rig)) -> (u64, u64) {
    let before = (rig.memory.operations(), rig.memory.transferred_bytes());
    act(rig);
    (rig.memory.operations() - before.0, rig.memory.transferred_bytes() - before.1)
}

#[test]
fn a_consumer_of_all_leaders_reads_half_of_the_journal_at_most_and_many_batches_at_once() {
    let (mut rig, mut next) = (fleet(), BTreeMap::from_iter(leaders().map(|it| (it, 0))));

    let (operations, bytes) =
        cost(&mut rig, |rig| while fetch(rig, &mut next, [1 << 20, 16 << 20]) > 0 {});

    assert!(next.iter().all(|(&number, &offset)| offset == end_after(COMMITS, number)));
    let runs = COMMITS * REPLICAS / 3;
    assert!(operations < runs / 10, "{operations} operations for {runs} runs");
    assert!(bytes < rig.bytes_in(".journal") / 2, "{bytes} bytes");
}

#[test]
fn quiet_replicas_do_not_run_away_from_a_busy_one() {
    let (mut rig, mut next) = (fleet(), BTreeMap::from_iter(leaders().map(|it| (it, 0))));

    while fetch(&mut rig, &mut next, [10_000, 16 << 20]) > 0 {
        let lead_commits = next[&3].saturating_sub(next[&BUSY.0] / BUSY.1);
        assert!(lead_commits < COMMITS / 6, "{next:?}");
    }

    assert!(next.iter().all(|(&number, &offset)| offset == end_after(COMMITS, number)));
}

#[test]
fn a_consumer_that_keeps_going_back_in_one_partition_still_gets_all_of_the_others() {
    for max_bytes in [10_000, 16 << 20] {
        let (mut rig, mut next) = (fleet(), BTreeMap::from([(3, 100), (6, 0)]));

        for _ in 0..COMMITS / 10 {
            fetch(&mut rig, &mut next, [10_000, max_bytes]);
            next.insert(6, 0);
        }

        assert_eq!(next[&3], COMMITS);
    }
}

#[test]
fn a_fetch_serves_its_first_partition_if_every_other_batch_is_too_large_to_be_served() {
    for (max_bytes, lead) in [(1, 1), (1, 100), (16 << 20, 1), (16 << 20, 100)] {
        let (mut rig, mut next) = (fleet(), BTreeMap::from([(3, lead), (6, 0)]));

        for fetches in 1..=10 {
            fetch(&mut rig, &mut next, [1, max_bytes]);
            // The broker drops that batch, so the consumer asks for it again.
            next.insert(6, 0);
            assert!(next[&3] >= lead + fetches, "{next:?}");
        }
    }
}

#[test]
fn a_member_with_only_quiet_replicas_takes_short_turns_once_another_is_falling_behind() {
    let (mut rig, mut busy) = (fleet(), BTreeMap::from([(BUSY.0, 0)]));
    let mut quiet = BTreeMap::from([(3, COMMITS / 3)]);

    fetch(&mut rig, &mut busy, [10_000, 16 << 20]);
    fetch(&mut rig, &mut quiet, [1 << 20, 16 << 20]);
    assert!((1..10).contains(&(quiet[&3] - COMMITS / 3)), "{quiet:?}");

    while fetch(&mut rig, &mut busy, [1 << 20, 16 << 20]) > 0 {}
    fetch(&mut rig, &mut quiet, [1 << 20, 16 << 20]);
    assert_eq!(quiet[&3], COMMITS);
}

#[test]
fn a_fetch_gets_about_its_bytes_and_no_more() {
    let (mut rig, mut next) = (fleet(), BTreeMap::from_iter(leaders().map(|it| (it, 0))));

    for _ in 0..10 {
        let bytes = fetch(&mut rig, &mut next, [1 << 20, 100_000]);
        assert!((60_000..110_000).contains(&bytes), "{bytes} bytes");
    }
}

#[test]
fn the_reads_of_a_repair_share_one_pass_and_each_comes_back_whole() {
    let mut rig = fleet();
    for number in 0..REPLICAS {
        let (id, range) = (ReadId(number), offsets(0..end_after(COMMITS, number)));
        let (replica_id, max_bytes, priority) = (replica(number), 1 << 20, Priority::Bulk);
        rig.submit(Command::Read { id, replica_id, range, max_bytes, priority });
    }

    let (operations, bytes) = cost(&mut rig, |rig| while rig.work(WorkQueue::Reads) {});

    let answers = answers(&mut rig);
    assert_eq!(answers.len() as u64, REPLICAS);
    assert!(answers.iter().all(|(number, it)| after(it, 0) == end_after(COMMITS, *number)));
    assert!(operations < 4 * COMMITS, "{operations} operations");
    assert!(bytes < rig.bytes_in(".journal") * 3 / 2, "{bytes} bytes");
}

#[test]
fn looking_up_many_replicas_reads_the_directory_of_an_index_once() {
    const MANY: u64 = 2000;
    let mut rig = Rig::keeping_in(".journal", Options { journal_file_bytes: 4 << 20, ..quiet() });
    for replica_id in (0..MANY).map(replica) {
        let append =
            Change::Append { replica_id, batches: batches(0..1).into(), committed: Offset::new(1) };
        rig.queue(vec![Change::Create { replica_id, partition: partition(replica_id) }, append]);
    }
    rig.run();
    rig.checkpoint();
    assert_eq!(rig.files(".index").len(), 1);

    let (_, bytes) = cost(&mut rig, |rig| {
        for (id, replica_id) in (0..MANY).map(|it| (ReadId(it), replica(it))) {
            let (range, priority) = (offsets(0..1), Priority::Client);
            rig.submit(Command::Read { id, replica_id, range, max_bytes: 1, priority });
            rig.work(WorkQueue::Reads);
        }
    });

    assert_eq!(answers(&mut rig).iter().map(|(_, it)| after(it, 0)).sum::<u64>(), MANY);
    assert!(bytes < MANY * 10_000, "{bytes} bytes, where the directory has {}", MANY * 16);
}
