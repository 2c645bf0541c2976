//! Carries out what the Raft library asks for: writes, messages and committed entries.

use std::time::Duration;

use hawser_model::metadata::Position;
use hawser_model::{Instant, NodeId};
use protobuf::Message as _;
use raft::prelude::{Message, MessageType};
use raft::{Ready, SnapshotStatus};

use super::Quorum;
use super::link::Body;
use super::log::item;
use crate::Effect;
use crate::ledger::Ledger;
use crate::store::{Ballot, Item, Write};

/// A write that the store has not finished, and what waits for it.
pub struct Unfinished {
    since: Instant,
    /// The last of the library's batches that is durable once this write is.
    ready: Option<u64>,
    messages: Vec<Effect>,
}

impl Unfinished {
    pub(super) fn abandon(&mut self) {
        self.ready = None;
        self.messages.clear();
    }
}

impl Quorum {
    pub fn persisted(&mut self, out: &mut Vec<Effect>) {
        let write = self.unfinished.pop_front().expect("only a write that was asked for finishes");
        out.extend(write.messages);
        if let Some(ready) = write.ready {
            self.node.on_persist_ready(ready);
            self.report_applied();
        }
    }

    /// The library counts a snapshot as applied only once it is durable.
    fn report_applied(&mut self) {
        if self.ledger.applied.index <= self.node.raft.raft_log.persisted {
            self.node.advance_apply();
        }
    }

    pub(super) fn oldest_write_age(&self, now: Instant) -> Duration {
        self.unfinished.front().map_or(Duration::ZERO, |write| now - write.since)
    }

    pub(super) fn flush(&mut self, now: Instant, out: &mut Vec<Effect>) {
        while self.node.has_ready() {
            let mut ready = self.node.ready();
            let (at_once, once_durable) = take_messages(&mut ready);
            let snapshots_sent: Vec<_> = (at_once.iter())
                .filter_map(|m| (m.msg_type == MessageType::MsgSnapshot).then_some(m.to))
                .collect();
            out.extend(at_once.iter().map(|message| self.wrap(message)));
            if ready.must_sync() {
                let write = self.stage(&ready);
                self.persist(now, write, out);
            }
            self.apply(&mut ready);
            let number = ready.number();
            self.node.advance_append_async(ready);
            self.report_applied();
            self.release_when_durable(number, &once_durable, out);
            // If one is lost, the follower rejects the next append and is sent another.
            for peer in snapshots_sent {
                self.node.report_snapshot(peer, SnapshotStatus::Finish);
            }
        }
        self.compact_if_due(now, out);
    }

    /// Puts a batch into the log in memory, and returns the write that makes it durable.
    fn stage(&mut self, ready: &Ready) -> Write {
        let snapshot = (!ready.snapshot().is_empty()).then(|| {
            let metadata = ready.snapshot().get_metadata();
            let position = Position { term: metadata.term, index: metadata.index };
            Item { position, data: ready.snapshot().data.clone() }
        });
        if let Some(snapshot) = &snapshot {
            self.ledger = Ledger::restore(snapshot);
            self.node.mut_store().install(snapshot.clone());
        }
        self.node.mut_store().append(ready.entries());
        Write {
            snapshot,
            ballot: self.ballot(),
            entries: ready.entries().iter().map(item).collect(),
        }
    }

    fn apply(&mut self, ready: &mut Ready) {
        for entry in ready.take_committed_entries() {
            self.ledger.apply(item(&entry).position, &entry.data);
        }
        for state in ready.take_read_states() {
            let serial = state.request_ctx.try_into().expect("confirmations are numbered");
            self.confirmed = self.confirmed.max(u64::from_le_bytes(serial));
        }
    }

    fn release_when_durable(&mut self, ready: u64, messages: &[Message], out: &mut Vec<Effect>) {
        let messages: Vec<_> = messages.iter().map(|message| self.wrap(message)).collect();
        if let Some(write) = self.unfinished.back_mut() {
            write.ready = Some(ready);
            write.messages.extend(messages);
        } else {
            out.extend(messages);
            self.node.on_persist_ready(ready);
        }
    }

    /// Waits for the log to outgrow the last snapshot, so that snapshots at most double the writes.
    fn compact_if_due(&mut self, now: Instant, out: &mut Vec<Effect>) {
        let due = self.snapshot_bytes.max(self.node.store().snapshot_bytes());
        let has_news = self.ledger.applied.index >= self.node.raft.raft_log.first_index();
        if self.bytes_since_snapshot >= due && has_news {
            let snapshot = self.ledger.snapshot();
            let entries = self.node.mut_store().compact(snapshot.clone());
            let write = Write { snapshot: Some(snapshot), ballot: self.ballot(), entries };
            self.persist(now, write, out);
        }
    }

    pub(super) fn persist(&mut self, now: Instant, write: Write, out: &mut Vec<Effect>) {
        self.bytes_since_snapshot = match write.snapshot {
            Some(_) => 0,
            None => self.bytes_since_snapshot + write.appended_bytes(),
        };
        self.unfinished.push_back(Unfinished { since: now, ready: None, messages: Vec::new() });
        out.push(Effect::Persist(write));
    }

    pub(super) fn ballot(&self) -> Ballot {
        let state = self.node.raft.hard_state();
        Ballot { term: state.term, vote: state.vote, commit: state.commit }
    }

    fn wrap(&self, message: &Message) -> Effect {
        let bytes = message.write_to_bytes().expect("a Raft message encodes");
        self.seal(NodeId::new((message.to - 1) as u32), Body::Raft(bytes.into()))
    }
}

/// Splits a batch's messages into those that may leave at once and those that promise durability.
/// A heartbeat's answer promises none, and a slow disk should not make its sender look dead.
fn take_messages(ready: &mut Ready) -> (Vec<Message>, Vec<Message>) {
    let (mut at_once, once_durable): (Vec<_>, _) = (ready.take_persisted_messages().into_iter())
        .partition(|message| message.msg_type == MessageType::MsgHeartbeatResponse);
    at_once.extend(ready.take_messages());
    (at_once, once_durable)
}
