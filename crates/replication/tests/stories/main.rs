//! Three replicas of one partition, with the test in the place of streams, disks and controller.

mod aborted;
mod archive;
mod log_start;
mod replacing;
mod rereading;
mod torn;

use std::time::Duration;

use hawser_model::metadata::{LogStart, Partition, Replica, ReplicaState};
use hawser_model::{
    BrokerEpoch, ClusterNow, DiskId, Instant, LeaderEpoch, NodeId, Nonce, Offset, PartitionEpoch,
    PartitionId, ProducerEpoch, ProducerId, ReplicaId, Sequence, Timestamp, TopicId,
    TransactionSerial,
};
use hawser_protocol::batch::{Builder, Outcome, Stamp, Submitted};
use hawser_replication::{Finding, Limits, LocalReplica, Log, Pending, Verdict};
use hawser_storage::{Change, RecoveredReplica, RecoveredState, SavedState, Ticket};
use proptest::prelude::*;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const SCANS: PartitionId = PartitionId { topic: TopicId::new(1), index: 0 };
const DAY: Duration = Duration::from_secs(24 * 3600);
const LIMITS: Limits = Limits {
    replay_bytes: 1000,
    producer_expiry: DAY,
    page_producers: 1,
    table_producers: usize::MAX,
    piece_entries: 1000,
};

struct Trio {
    partition: Partition,
    replicas: [LocalReplica; 3],
    leader: usize,
    /// All that each replica has given to its disk.
    written: [Vec<Change>; 3],
    wall: Timestamp,
}

fn replica_id(who: usize) -> ReplicaId {
    ReplicaId::new(who as u64)
}

fn batch(producer: u64, epoch: u16, sequence: u32) -> Submitted {
    let (id, epoch) = (ProducerId::new(producer), ProducerEpoch::new(epoch));
    let stamp = Stamp { id, epoch, sequence: Some(Sequence::new(sequence)) };
    Builder::new().producer(stamp).record(Timestamp::new(0), None, Some(b"scan")).finish()
}

fn scan(sequence: u32) -> Submitted {
    batch(7, 0, sequence)
}

fn at(offset: u64) -> Offset {
    Offset::new(offset)
}

impl Trio {
    fn led_by_a() -> Self {
        Self::within(LIMITS)
    }

    fn within(limits: Limits) -> Self {
        let replica = |who| Replica {
            id: replica_id(who),
            node: NodeId::new(who as u32),
            disk: DiskId::new(0),
            state: ReplicaState::InSync,
        };
        let partition = Partition {
            version: PartitionEpoch::new(0),
            epoch: LeaderEpoch::new(0),
            leader: None,
            replicas: [A, B, C].map(replica).into(),
            min_isr: 2,
            known_committed: Default::default(),
            start: Default::default(),
            written_off: None,
            evidence: Default::default(),
            skips: Vec::new(),
            leader_gaps: Default::default(),
            tiered: None,
            moving: None,
        };
        let create = |who| {
            LocalReplica::new(replica_id(who), SCANS, Log::create(replica_id(who), SCANS, limits))
        };
        let (replicas, wall) = ([A, B, C].map(create), Timestamp::new(0));
        let mut trio = Self { partition, replicas, leader: A, written: Default::default(), wall };
        trio.elect(A);
        trio
    }

    fn elect(&mut self, who: usize) {
        self.leader = who;
        self.partition.leader = Some(replica_id(who));
        self.partition.epoch = self.partition.epoch.next();
        self.replicas
            .iter_mut()
            .for_each(|replica| replica.assign(&self.partition, true, Timestamp::default()));
        [A, B, C].into_iter().for_each(|who| self.follow(who));
    }

    fn follow(&mut self, who: usize) {
        let Some((follower, log)) = self.replicas[who].as_follower() else { return };
        let follow = follower.ask(log, SCANS, Nonce::new(0));
        let (leader, log) = self.replicas[self.leader].as_leader().unwrap();
        assert!(leader.subscribe(log, replica_id(who), BrokerEpoch::new(1), &follow));
    }

    fn set_replica_state(&mut self, who: usize, state: ReplicaState) {
        self.partition.replicas[who].state = state;
        self.partition.version = self.partition.version.next();
        self.replicas[self.leader].assign(&self.partition, true, Timestamp::default());
    }

    /// The controller commits a new log start offset, and only `who` hears of it.
    fn delete_before(&mut self, offset: u64, who: usize) {
        self.partition.start = LogStart { epoch: self.partition.epoch, offset: at(offset) };
        self.replicas[who].assign(&self.partition, true, Timestamp::default());
    }

    fn log(&self, who: usize) -> &Log {
        &self.replicas[who].log
    }

    fn judge(&self, batch: &Submitted) -> Finding {
        self.log(self.leader).judge(batch, false)
    }

    /// Reads the pages of the archive that the verdict needs.
    fn judge_from_disk(&mut self, who: usize, batch: &Submitted) -> Finding {
        while let Finding::Unread(number) = self.log(who).judge(batch, false) {
            let page = self.page(who, number);
            self.replicas[who].log.want_archived(number, batch.contents.producer.unwrap().id);
            self.replicas[who].log.take_page(number, &page);
        }
        self.log(who).judge(batch, false)
    }

    fn page(&mut self, who: usize, wanted: u32) -> bytes::Bytes {
        self.replicas[who].log.take_changes(Ticket(1), &mut self.written[who]);
        let page = self.written[who].iter().rev().find_map(|change| match change {
            Change::SavePage { number, page, .. } if *number == wanted => Some(page.clone()),
            _ => None,
        });
        page.unwrap()
    }

    fn append(&mut self, batch: Submitted) {
        assert_eq!(self.judge_from_disk(self.leader, &batch), Finding::Judged(Verdict::Next));
        let (leader, log) = self.replicas[self.leader].as_leader().unwrap();
        leader.append(log, batch, self.wall);
    }

    fn feed(&mut self, who: usize) {
        loop {
            let (leader, log) = self.replicas[self.leader].as_leader().unwrap();
            let Some((step, _)) = leader.feed(log, replica_id(who), 1 << 20) else { return };
            let (follower, log) = self.replicas[who].as_follower().unwrap();
            follower.take(log, step);
        }
    }

    /// Each of these replicas receives its records, fsyncs them and reports its progress.
    fn sync(&mut self, some: &[usize]) {
        for &who in some {
            self.feed(who);
            let log = &mut self.replicas[who].log;
            log.expire_producers(ClusterNow::exactly(Instant::default(), self.wall));
            if log.is_save_due() {
                log.save();
            }
            log.take_changes(Ticket(1), &mut self.written[who]);
            log.fsynced(Ticket(1));
            let pending =
                self.replicas[who].as_follower().and_then(|(it, log)| it.unreported_progress(log));
            let (leader, log) = self.replicas[self.leader].as_leader().unwrap();
            pending
                .into_iter()
                .for_each(|progress| leader.record_progress(replica_id(who), progress));
            leader.advance_commit(log);
        }
    }

    fn commit(&mut self, batch: Submitted) {
        self.append(batch);
        self.sync(&[A, B, C]);
        self.sync(&[A, B, C]);
    }

    /// Commits batches while C is out of the ISR, and evicts them from the leader's memory.
    fn leave_c_behind(&mut self, batches: impl IntoIterator<Item = Submitted>) {
        self.set_replica_state(C, ReplicaState::Behind);
        for batch in batches {
            self.append(batch);
            self.sync(&[A, B]);
        }
        let committed = self.committed();
        self.replicas[A].log.forget_before(committed);
    }

    /// Returns the size of what C is sent.
    fn let_c_jump(&mut self) -> usize {
        let mut size = 0;
        while self.log(C).committed() < self.committed() {
            size += self.send_c_a_piece();
        }
        size
    }

    fn send_c_a_piece(&mut self) -> usize {
        let (leader, log) = self.replicas[A].as_leader().unwrap();
        let page = leader.awaited_page(log).map(|number| (number, self.page(A, number)));
        let (leader, log) = self.replicas[A].as_leader().unwrap();
        if let Some((number, page)) = page {
            leader.take_page(log, number, &page);
        }
        assert_eq!(leader.pending_for(log, replica_id(C)).unwrap().1, Pending::Jump);
        let Some((step, size)) = leader.feed(log, replica_id(C), 1 << 20) else { return 0 };
        let (follower, log) = self.replicas[C].as_follower().unwrap();
        follower.take(log, step);
        size
    }

    fn committed(&self) -> Offset {
        self.log(self.leader).committed()
    }

    /// A log with nothing but what `who` has saved of its producer state.
    fn recover_from_saves(&mut self, who: usize) -> Log {
        self.replicas[who].log.save();
        self.sync(&[who]);
        let mut saved = Vec::new();
        for change in &self.written[who] {
            let (Change::Save { state, .. } | Change::Jump { state, .. }) = change else {
                continue;
            };
            match state {
                SavedState::Delta(delta) => saved.push(delta.clone()),
                SavedState::Full(state) => saved = vec![state.clone()],
            }
        }
        let committed = self.log(who).committed();
        let found = RecoveredReplica {
            state: Some(RecoveredState { saved, replay: Vec::new() }),
            start: committed,
            committed,
            ..RecoveredReplica::empty(replica_id(who), SCANS)
        };
        Log::recover(found, LIMITS).unwrap()
    }
}

#[test]
fn a_batch_commits_only_when_every_holder_has_fsynced_it() {
    for last in [A, B, C] {
        let mut trio = Trio::led_by_a();
        trio.append(scan(0));
        trio.feed(last);
        trio.sync(&[(last + 1) % 3, (last + 2) % 3]);
        assert_eq!(trio.committed(), at(0));
        trio.sync(&[last]);
        assert_eq!(trio.committed(), at(1));
    }
}

#[test]
fn a_suspected_replica_holds_up_commit_until_it_is_released() {
    let mut trio = Trio::led_by_a();
    trio.set_replica_state(C, ReplicaState::Eligible);
    trio.append(scan(0));
    trio.sync(&[A, B]);
    assert_eq!(trio.committed(), at(0));

    trio.set_replica_state(C, ReplicaState::Behind);
    trio.sync(&[A]);
    assert_eq!(trio.committed(), at(1));
}

#[test]
fn nothing_commits_under_min_isr() {
    let mut trio = Trio::led_by_a();
    trio.append(scan(0));
    trio.set_replica_state(B, ReplicaState::Behind);
    trio.set_replica_state(C, ReplicaState::Behind);
    trio.sync(&[A, B, C]);
    assert_eq!(trio.committed(), at(0));
}

#[test]
fn a_successor_knows_each_of_the_last_five_batches() {
    let mut trio = Trio::led_by_a();
    (0..4).for_each(|sequence| trio.commit(scan(sequence)));
    (4..6).for_each(|sequence| trio.append(scan(sequence)));
    trio.feed(B);
    trio.elect(B);

    for sequence in 1..6 {
        assert_eq!(trio.judge(&scan(sequence)), Finding::Duplicate(at(sequence.into())));
    }
    assert_eq!(trio.judge(&scan(0)), Finding::Duplicate(at(0)));
    assert_eq!(trio.judge(&scan(6)), Finding::Judged(Verdict::Next));
    assert_eq!(trio.judge(&scan(7)), Finding::Judged(Verdict::OutOfOrder));
}

#[test]
fn a_truncated_batch_is_forgotten_and_can_be_sent_again() {
    let mut trio = Trio::led_by_a();
    trio.commit(scan(0));
    trio.append(scan(1));
    trio.sync(&[A]);

    trio.elect(B);
    trio.sync(&[A]);
    assert_eq!((trio.log(A).end(), trio.log(A).on_disk().end), (at(1), at(1)));

    trio.elect(A);
    assert_eq!(trio.judge(&scan(1)), Finding::Judged(Verdict::Next));
}

#[test]
fn a_follower_drops_an_epoch_that_its_leader_never_saw() {
    let mut trio = Trio::led_by_a();
    trio.commit(scan(0));
    trio.append(scan(1));
    trio.elect(B);
    trio.append(batch(8, 0, 0));
    trio.append(batch(8, 0, 1));

    trio.elect(A);
    trio.sync(&[A, B, C]);
    assert_eq!(trio.committed(), at(2));
    assert_eq!(trio.log(B).epochs(), trio.log(A).epochs());
    trio.elect(B);
    assert_eq!(trio.log(B).producer(ProducerId::new(8)), None);
}

#[test]
fn an_old_batch_committed_in_a_new_epoch_outranks_a_later_uncommitted_one() {
    let mut trio = Trio::led_by_a();
    trio.append(scan(0));
    trio.elect(B);
    trio.append(batch(8, 0, 0));
    let on_an_old_disk = trio.log(B).position();

    trio.elect(A);
    trio.sync(&[A, B, C]);
    assert_eq!(trio.committed(), at(1));
    assert!(trio.log(C).position() > on_an_old_disk);
}

#[test]
fn a_replica_keeps_committed_records_that_its_leader_lacks() {
    let mut trio = Trio::led_by_a();
    trio.commit(scan(0));
    trio.replicas[C] =
        LocalReplica::new(replica_id(C), SCANS, Log::create(replica_id(C), SCANS, LIMITS));

    trio.elect(C);
    trio.feed(A);
    assert!(trio.replicas[A].follower().unwrap().is_in_conflict());
    assert_eq!(trio.log(A).end(), at(1));
}

#[test]
fn a_replica_behind_the_tail_jumps_and_learns_of_producers_whose_batches_are_gone() {
    let mut trio = Trio::led_by_a();
    trio.set_replica_state(C, ReplicaState::Behind);
    trio.append(batch(9, 3, 0));
    (0..4).for_each(|sequence| trio.append(scan(sequence)));
    trio.sync(&[A, B]);
    trio.delete_before(2, A);
    trio.replicas[A].log.forget_before(at(5));

    trio.sync(&[C]);
    assert_eq!(trio.log(C).end(), at(5));
    assert_eq!(trio.log(C).gaps(), std::slice::from_ref(&(at(2)..at(5))));
    assert_eq!(trio.log(C).judge(&batch(9, 2, 0), false), Finding::Judged(Verdict::Fenced));
    assert_eq!(trio.log(C).judge(&batch(9, 3, 0), false), Finding::Duplicate(at(0)));
}

#[test]
fn a_replica_that_jumps_is_sent_only_the_producers_that_wrote_while_it_was_away() {
    let mut trio = Trio::led_by_a();
    (0..1000).for_each(|producer| trio.commit(batch(producer, 0, 0)));
    trio.leave_c_behind([scan(1)]);

    assert!(trio.let_c_jump() < 100);
    assert_eq!(trio.log(C).judge(&scan(1), false), Finding::Duplicate(at(1000)));
    assert_eq!(trio.log(C).judge(&batch(8, 0, 0), false), Finding::Duplicate(at(8)));
}

#[test]
fn a_replica_that_jumps_keeps_nothing_stale_of_a_producer_that_went_on_and_was_forgotten() {
    let mut trio = Trio::led_by_a();
    trio.commit(scan(0));
    trio.leave_c_behind([scan(1)]);
    for day in [2, 3] {
        trio.wall = Timestamp::new(day * DAY.as_millis() as i64);
        trio.leave_c_behind([batch(8, 0, day as u32 - 2)]);
        trio.sync(&[A]);
    }

    trio.let_c_jump();
    assert_eq!(trio.judge_from_disk(C, &scan(2)), Finding::Judged(Verdict::Next));
}

#[test]
fn an_unknown_producer_must_start_at_zero_unless_it_may_have_been_forgotten() {
    let mut trio = Trio::led_by_a();
    assert_eq!(trio.judge(&scan(1)), Finding::Judged(Verdict::OutOfOrder));
    trio.commit(scan(0));

    let (leader, log) = trio.replicas[A].as_leader().unwrap();
    leader.append(log, batch(8, 0, 0), trio.wall + 2 * DAY);
    trio.sync(&[A, B, C, A]);
    assert_eq!(trio.judge(&scan(0)), Finding::Duplicate(at(0)), "a stamp may be too late");

    trio.wall = Timestamp::new(3 * DAY.as_millis() as i64);
    trio.commit(batch(8, 0, 1));
    assert_eq!(trio.log(A).producer(ProducerId::new(7)), None);
    assert_eq!(trio.judge_from_disk(A, &scan(1)), Finding::Judged(Verdict::Next));
    assert_eq!(trio.judge(&scan(2)), Finding::Judged(Verdict::OutOfOrder));
    for stranger in [6, 9] {
        assert_eq!(trio.judge(&batch(stranger, 0, 1)), Finding::Judged(Verdict::OutOfOrder));
    }
}

#[test]
fn an_old_sequence_is_a_duplicate_only_back_to_where_the_producer_was_first_seen() {
    let mut trio = Trio::led_by_a();
    let (leader, log) = trio.replicas[A].as_leader().unwrap();
    leader.append(log, scan(100), Timestamp::new(0));
    (101..120).for_each(|sequence| trio.commit(scan(sequence)));

    assert_eq!(trio.judge(&scan(100)), Finding::Duplicate(at(0)));
    assert_eq!(trio.judge(&scan(99)), Finding::Judged(Verdict::OutOfOrder));
}

/// Without the cluster's secret, these two batches have the same fingerprint.
#[test]
fn a_longer_batch_with_the_same_fingerprint_is_no_duplicate() {
    let stamp = batch(4242, 0, 0).contents.producer.unwrap();
    let batch_of = |values: &[&[u8]]| {
        let record = |it: Builder, value: &&[u8]| it.record(Timestamp::new(0), None, Some(value));
        values.iter().fold(Builder::new().producer(stamp), record).finish()
    };
    let mut trio = Trio::led_by_a();
    trio.commit(batch_of(&[b"a1894931"]));
    assert_eq!(trio.judge(&batch_of(&[b"b148336", b"x"])), Finding::Judged(Verdict::SequenceUsed));
}

#[test]
fn sequences_wrap() {
    let mut trio = Trio::led_by_a();
    let last = i32::MAX as u32;
    let (leader, log) = trio.replicas[A].as_leader().unwrap();
    leader.append(log, scan(last), Timestamp::new(0));
    trio.commit(scan(0));
    assert_eq!(trio.judge(&scan(last)), Finding::Duplicate(at(0)));
}

proptest! {
    #[test]
    fn a_jump_leaves_the_leaders_producer_state_in_memory_and_on_disk(
        before in prop::collection::vec(0..12u64, 1..40),
        meanwhile in prop::collection::vec(0..12u64, 1..20),
    ) {
        let (mut trio, mut sent) = (Trio::led_by_a(), [0; 12]);
        let mut next = |producer: u64| {
            sent[producer as usize] += 1;
            batch(producer, 0, sent[producer as usize] - 1)
        };
        before.into_iter().for_each(|producer| trio.commit(next(producer)));
        trio.leave_c_behind(meanwhile.into_iter().map(next));
        trio.let_c_jump();
        let restored = trio.recover_from_saves(C);
        for producer in (0..12).map(ProducerId::new) {
            prop_assert_eq!(trio.log(C).producer(producer), trio.log(A).producer(producer));
            prop_assert_eq!(restored.producer(producer), trio.log(A).producer(producer));
        }
    }

    #[test]
    fn a_jump_in_pieces_misses_nothing_that_is_written_or_expires_meanwhile(
        before in prop::collection::vec(0..40u64, 1..40),
        rounds in prop::collection::vec((prop::collection::vec(0..40u64, 1..30), 0..8u32), 1..8),
    ) {
        let mut trio = Trio::within(Limits { piece_entries: 2, ..LIMITS });
        let write = |trio: &mut Trio, id: u64| {
            // A producer that has expired comes back with a later epoch.
            let known = trio.log(A).producer(ProducerId::new(id));
            let fresh = (trio.committed().get() as u16, 0);
            let (epoch, next) = known.map_or(fresh, |it| (it.epoch.get(), it.next_sequence.get()));
            batch(id, epoch, next)
        };
        for id in before {
            let batch = write(&mut trio, id);
            trio.commit(batch);
        }
        for (writers, half_days) in rounds {
            trio.wall = Timestamp::new(trio.wall.get() + (DAY * half_days / 2).as_millis() as i64);
            for id in writers {
                let batch = write(&mut trio, id);
                trio.leave_c_behind([batch]);
            }
            prop_assert!(trio.send_c_a_piece() < 1000);
        }
        trio.let_c_jump();
        for id in (0..40).map(ProducerId::new) {
            // A follower expires producers on its own schedule, so it may still have more.
            if let Some(producer) = trio.log(A).producer(id) {
                prop_assert_eq!(trio.log(C).producer(id), Some(producer));
            }
        }
    }

    #[test]
    fn full_and_incremental_saves_add_up_to_the_producer_state(writers in prop::collection::vec(0..12u64, 1..80)) {
        let mut trio = Trio::led_by_a();
        let mut next = [0; 12];
        for producer in writers {
            trio.commit(batch(producer, 0, next[producer as usize]));
            next[producer as usize] += 1;
        }
        let restored = trio.recover_from_saves(B);
        for producer in (0..12).map(ProducerId::new) {
            prop_assert_eq!(restored.producer(producer), trio.log(A).producer(producer));
        }
    }
}

#[test]
fn a_released_leader_no_longer_says_where_the_commits_end() {
    let mut trio = Trio::led_by_a();
    trio.commit(scan(0));
    trio.append(scan(1));
    (trio.partition.leader, trio.partition.epoch) = (None, trio.partition.epoch.next());
    trio.set_replica_state(A, ReplicaState::Eligible);
    assert_eq!(trio.replicas[A].bound_from_leading().map(|it| it.end), Some(at(1)));

    // A never hears of the leader that released it, and then committed the second batch.
    trio.partition.epoch = trio.partition.epoch.next().next();
    trio.set_replica_state(A, ReplicaState::Behind);
    assert_eq!(trio.replicas[A].bound_from_leading(), None);
}
