//! Starts controllers from logs that are written by hand, which random faults hardly ever leave.

use bytes::Bytes;

use super::*;
use crate::image::Decisions;
use crate::item::Item;
use crate::store::HardState;

const A: NodeId = NodeId::new(1);
const B: NodeId = NodeId::new(2);
const C: NodeId = NodeId::new(3);
const BROKER: NodeId = NodeId::new(9);

/// A log with so many entries of each term, none of them known to be committed.
fn log(terms: &[(u64, usize)]) -> Stored {
    let mut stored = Stored::default();
    for &(term, count) in terms {
        stored.hard_state = HardState { term, ..HardState::default() };
        for nth in 0..count {
            let position = Position { term, index: stored.entries.len() as u64 + 1 };
            let decisions = Decisions::default().encode(hawser_model::FeatureLevel::NEWEST);
            let data = if nth == 0 { Bytes::new() } else { decisions };
            stored.entries.push(Item { position, data, members: None });
        }
    }
    stored
}

/// Runs the controllers for five seconds on a perfect network, and calls `check` after each step.
fn run(logs: Vec<(NodeId, Stored)>, check: impl Fn(&Quorum)) -> BTreeMap<NodeId, Quorum> {
    let (mut now, settings) = (Instant::default(), Settings::default());
    let founders: Vec<_> = logs.iter().map(|(id, _)| *id).collect();
    let start = |(id, log): (NodeId, Stored)| {
        let quorum = Quorum::new(id, &founders, &settings, log, id.get().into(), now);
        (id, Quorum { may_found: true, ..quorum })
    };
    let mut quorums: BTreeMap<_, _> = logs.into_iter().map(start).collect();
    let mut effects = Vec::new();
    for _ in 0..500 {
        now = now + Duration::from_millis(10);
        let due = std::mem::take(&mut effects);
        for (&id, quorum) in &mut quorums {
            let mut out = Vec::new();
            quorum.guard.take_testimony(now, BROKER, Some(Default::default()));
            for (from, effect) in &due {
                match effect {
                    Effect::Send { to, message: Message::Quorum(bytes) } if *to == id => {
                        quorum.receive(now, *from, bytes, &mut out);
                    }
                    Effect::Persist(_) if *from == id => quorum.persisted(&mut out),
                    Effect::Encode(image) if *from == id => quorum.encoded = Some(image.encode()),
                    _ => {}
                }
            }
            quorum.advance(now, &mut out);
            check(quorum);
            effects.extend(out.into_iter().map(|effect| (id, effect)));
        }
    }
    quorums
}

#[test]
fn a_follower_catches_up_although_its_log_diverges_far_beyond_its_commit_index() {
    let (current, divergent) = (log(&[(1, 1000), (3, 5)]), log(&[(1, 1000), (2, 1)]));

    let quorums = run(vec![(A, current), (B, divergent)], |_| {});

    assert!(quorums.values().all(|quorum| quorum.image.applied.index > 1005));
}

/// Had `A` written the entry that leaves it out and then crashed, it could not campaign, and would
/// refuse `B` the vote that `B` still needs.
#[test]
fn a_leader_that_is_elected_during_its_own_removal_leaves_the_last_step_to_its_successor() {
    let mut leaving = log(&[(1, 1)]);
    let members = Some(Membership { new_voters: [B].into(), ..Membership::of([A, B]) });
    let position = Position { term: 1, index: 2 };
    leaving.entries.push(Item { position, data: Bytes::new(), members });

    let quorums = run(vec![(A, leaving), (B, log(&[(1, 1)]))], |quorum| {
        assert!(!quorum.is_leader() || quorum.raft.members().is_voter(quorum.raft.id()));
    });

    assert!(quorums[&B].is_leader());
    assert_eq!(quorums[&B].raft.members(), &Membership::of([B]));
}

/// Figure 8 of the Raft paper: until the entry of the new term is on a majority of the disks, a
/// controller with an entry of term 2 could still be elected, and replace those of term 1.
#[test]
fn entries_of_an_earlier_term_are_not_committed_before_the_leader_has_fsynced_one_of_its_own() {
    let mut raft = Raft::new(A, Membership::of([A, B, C]), log(&[(1, 2), (2, 0)]));
    let mut out = Vec::new();
    raft.campaign();
    raft.flush(Instant::default(), &mut out);
    raft.persisted(&mut out);
    raft.count_vote(B, 3, true);
    raft.flush(Instant::default(), &mut out);

    raft.count_ack(B, 3);
    assert_eq!(raft.committed(), 0);

    raft.persisted(&mut out);
    raft.count_ack(B, 3);
    assert_eq!(raft.committed(), 3);
}
