//! A leader's view of one follower, and what to send it next.
//!
//! The library would send all that a follower lacks again after each of its answers, and would
//! never resend what a follower with an emptied disk once had. So we choose what to send.
//!
//! # Invariant
//!
//! Whatever is sent is a true stretch of the leader's log, so a wrong guess here costs only time.

use hawser_model::Instant;
use hawser_model::metadata::Position;

use super::message::{Append, Appended};
use super::raft::Raft;
use super::stall::StallWatch;

/// One message is ended once it has this many bytes of entries.
const MAX_APPEND_BYTES: usize = 1 << 20;
/// How far the entries that are sent may run ahead of a follower's disk.
const MAX_ENTRIES_IN_FLIGHT: usize = 256;
/// The same in bytes, which one entry may exceed.
const MAX_BYTES_IN_FLIGHT: usize = 32 << 20;

pub struct Progress {
    /// The last index that is known to be on its disk.
    pub matched: u64,
    /// The serial number of the latest message that it has answered, and when it did.
    pub answered: u64,
    pub answered_at: Option<Instant>,
    /// What it last said is on its disk.
    durable: Position,
    /// Whether that stands still short of what the leader has on disk.
    pub stall: StallWatch,
    /// The last index that it has been sent.
    sent: u64,
    /// The index that sending last resumed from, and the serial number that it resumed after.
    resumed_index: u64,
    resumed_serial: u64,
    commit_sent: u64,
}

impl Progress {
    /// Guesses that the follower has the log up to `index`.
    pub fn new(now: Instant, index: u64) -> Self {
        Self {
            matched: 0,
            answered: 0,
            answered_at: Some(now),
            durable: Position::default(),
            stall: StallWatch::default(),
            sent: index,
            resumed_index: index,
            resumed_serial: 0,
            commit_sent: 0,
        }
    }

    /// `serial` is that of the leader's latest message.
    pub fn hear(&mut self, now: Instant, reply: Appended, raft: &Raft, serial: u64) {
        (self.answered, self.answered_at) = (self.answered.max(reply.serial), Some(now));
        if raft.contains(reply.durable) {
            self.matched = self.matched.max(reply.durable.index);
        }
        // A slow follower may trail the leader's snapshot, and then `matched` does not move.
        if std::mem::replace(&mut self.durable, reply.durable) != reply.durable {
            self.stall.note_progress();
        }
        if reply.is_rejected && reply.serial > self.resumed_serial {
            let common = if raft.contains(reply.last) { reply.last.index } else { reply.commit };
            self.sent = common.min(raft.last().index);
            (self.resumed_index, self.resumed_serial) = (self.sent, serial);
        } else if !reply.is_rejected && reply.last.index > self.sent {
            // It already had all that was sent, so none of that is on its way to disk. If its log
            // ends in entries that the leader lacks, `matched` cannot rise until those are reached.
            self.resumed_index = self.sent;
        }
    }

    /// `None` if there is no news for the follower, and no heartbeat is due.
    pub fn next(&mut self, raft: &Raft, serial: u64, is_heartbeat_due: bool) -> Option<Append> {
        let (first, commit) = (raft.snapshot().position, raft.committed());
        let limit = window_end(raft, self.matched.max(self.resumed_index));
        let may_send = self.sent < raft.last().index.min(limit);
        if !may_send && !is_heartbeat_due && commit <= self.commit_sent {
            return None;
        }
        self.commit_sent = commit;
        let (term, previous) = (raft.term(), raft.position(self.sent).unwrap_or(first));
        let mut append =
            Append { term, serial, commit, previous, snapshot: None, entries: Vec::new() };
        if may_send {
            append.snapshot = (self.sent < first.index).then(|| raft.snapshot().clone());
            let mut bytes = 0;
            for entry in raft.entries_after(previous.index) {
                if bytes >= MAX_APPEND_BYTES || entry.position.index > limit {
                    break;
                }
                bytes += entry.data.len();
                append.entries.push(entry.clone());
            }
            self.sent = append.last().index;
        }
        Some(append)
    }
}

/// The last index that may be sent to a follower whose disk has the log up to `durable`.
fn window_end(raft: &Raft, durable: u64) -> u64 {
    let most = durable + MAX_ENTRIES_IN_FLIGHT as u64;
    let after = durable.clamp(raft.snapshot().position.index, raft.last().index);
    let mut bytes = 0;
    let fills_it = raft.entries_after(after).iter().take(MAX_ENTRIES_IN_FLIGHT).find(|entry| {
        bytes += entry.data.len();
        bytes >= MAX_BYTES_IN_FLIGHT
    });
    fills_it.map_or(most, |entry| entry.position.index.min(most))
}
