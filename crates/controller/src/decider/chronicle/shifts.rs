//! Counts how partitions have changed, so that a thousand changes can be told in a line.

use std::collections::BTreeMap;

use hawser_model::PartitionId;
use hawser_model::metadata::{Cluster, MoveReason, Partition, Standing};
use hawser_protocol::peer::survey::Tone;

use super::news::{News, count};

/// In the order in which they are told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Shift {
    LostLeader,
    FoundLeader,
    ChangedLeader,
    FellBehind,
    RepairBegan,
    DrainBegan,
    BalanceBegan,
    RequestBegan,
    CaughtUp,
    MoveEnded,
}

/// How often each kind of change was made, and to which partition first.
#[derive(Clone, Default)]
pub struct Shifts(BTreeMap<Shift, (usize, PartitionId)>);

impl Shifts {
    pub fn observe(&mut self, id: PartitionId, old: &Partition, new: &Partition) {
        let mut note = |shift| self.0.entry(shift).or_insert((0, id)).0 += 1;
        match (old.leader, new.leader) {
            (Some(_), None) => note(Shift::LostLeader),
            (None, Some(_)) => note(Shift::FoundLeader),
            (before, after) if before != after => note(Shift::ChangedLeader),
            _ => {}
        }
        for member in &new.members {
            let was_in_sync = old.member(member.copy).map(|it| it.standing == Standing::InSync);
            let is_newcomer =
                old.moving.as_ref().is_some_and(|it| !it.original.contains(&member.copy));
            match (was_in_sync, member.standing == Standing::InSync) {
                (Some(true), false) => note(Shift::FellBehind),
                (Some(false), true) if !is_newcomer => note(Shift::CaughtUp),
                _ => {}
            }
        }
        match (&old.moving, new.moving.as_ref().map(|moving| moving.reason)) {
            (None, Some(MoveReason::Repair)) => note(Shift::RepairBegan),
            (None, Some(MoveReason::Drain)) => note(Shift::DrainBegan),
            (None, Some(MoveReason::Balance)) => note(Shift::BalanceBegan),
            (None, Some(MoveReason::Requested)) => note(Shift::RequestBegan),
            (Some(_), None) => note(Shift::MoveEnded),
            _ => {}
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, other: Self) {
        for (shift, (times, first)) in other.0 {
            self.0.entry(shift).or_insert((0, first)).0 += times;
        }
    }

    pub fn leader_changes(&self) -> u64 {
        let times = |shift| self.0.get(&shift).map_or(0, |(times, _)| *times as u64);
        times(Shift::FoundLeader) + times(Shift::ChangedLeader)
    }

    /// Takes out, in words, those that follow at once from a broker or disk coming or going.
    pub fn take_consequences(&mut self) -> Vec<String> {
        let direct = self.0.extract_if(..=Shift::FellBehind, |_, _| true);
        direct.map(|(shift, (times, _))| shift.words(times).1).collect()
    }

    pub fn news(self, cluster: &Cluster) -> impl Iterator<Item = News> {
        self.0.into_iter().map(|(shift, (times, first))| {
            let (tone, title) = shift.words(times);
            let topic = cluster.topic(first.topic).map_or("(deleted)", |topic| &topic.name);
            let which = match times {
                1 => format!("{topic}-{}", first.index),
                _ => format!("{topic}-{} and {} more", first.index, times - 1),
            };
            News { tone, title, detail: which }.with(shift.cause().map(str::to_owned))
        })
    }
}

impl Shift {
    fn words(self, times: usize) -> (Tone, String) {
        let partitions = count(times, "partition", "partitions");
        let (copies, moves) = (count(times, "copy", "copies"), count(times, "move", "moves"));
        match self {
            Self::LostLeader => (Tone::Failure, format!("{partitions} left without a leader")),
            Self::FoundLeader => (Tone::Recovery, format!("{partitions} got a leader again")),
            Self::ChangedLeader => (Tone::Routine, format!("{partitions} changed leader")),
            Self::FellBehind => (Tone::Warning, format!("{copies} fell out of sync")),
            Self::RepairBegan => (Tone::Routine, format!("rebuilding lost copies of {partitions}")),
            Self::DrainBegan => (Tone::Routine, format!("{moves} began, for a drain")),
            Self::BalanceBegan => (Tone::Routine, format!("{moves} began, to even out the load")),
            Self::RequestBegan => (Tone::Routine, format!("{moves} began, on request")),
            Self::CaughtUp => (Tone::Recovery, format!("{copies} caught up")),
            Self::MoveEnded => (Tone::Routine, format!("{moves} ended")),
        }
    }

    /// When no broker or disk came or went.
    fn cause(self) -> Option<&'static str> {
        match self {
            Self::FellBehind => Some("leaders found them slow or out of reach"),
            Self::ChangedLeader => Some("handed over while in sync"),
            _ => None,
        }
    }
}
