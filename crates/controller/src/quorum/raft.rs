//! The `noraft` library, joined to the log's contents and to a store that writes in the background.
//!
//! The library grants and counts votes, matches logs and finds the commit index. It knows only the
//! positions of entries, and no other module names it.
//!
//! # Invariant
//!
//! The library assumes that whatever it has appended is durable. So it is told of no
//! acknowledgement beyond [`Raft::durable`], and nothing beyond that counts as committed.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::metadata::Position;
use hawser_model::{Instant, NodeId};
use noraft::{Actions, ClusterConfig, LogEntries, LogEntry, LogIndex, LogPosition, Message, Term};

use crate::Effect;
use crate::item::Item;
use crate::membership::Membership;
use crate::store::{HardState, Stored, Write};

pub struct Raft {
    node: noraft::Node,
    /// What the store will hold once it has finished every write.
    log: Stored,
    /// The membership of an empty log.
    founders: Membership,
    /// The last in the log, committed or not.
    members: Membership,
    /// What has changed since the last flush.
    staged: Option<Write>,
    /// One for each write that the store has not finished, oldest first, and one for `staged`.
    unfinished: VecDeque<Unfinished>,
    bytes_since_snapshot: u64,
}

struct Unfinished {
    /// When the store was given it.
    since: Option<Instant>,
    /// The last index that it leaves as it was.
    keeps: u64,
    /// Votes and requests for votes, which must not leave before it is durable.
    messages: Vec<Effect>,
}

impl Raft {
    pub fn new(id: NodeId, founders: Membership, log: Stored) -> Self {
        let node = start(node_id(id), &founders, &log);
        let (members, unfinished) = (membership(node.config()), VecDeque::new());
        Self { node, log, founders, members, staged: None, unfinished, bytes_since_snapshot: 0 }
    }

    /// Puts `log` in place of all that we have.
    pub fn replace(&mut self, log: Stored) {
        self.node = start(self.node.id(), &self.founders, &log);
        self.unfinished.iter_mut().for_each(|write| write.messages.clear());
        self.stage(log.into(), 0);
    }

    pub fn id(&self) -> NodeId {
        our_id(self.node.id())
    }

    pub fn hard_state(&self) -> HardState {
        self.log.hard_state
    }

    pub fn term(&self) -> u64 {
        self.log.hard_state.term
    }

    pub fn is_leader(&self) -> bool {
        self.node.role().is_leader()
    }

    pub fn snapshot(&self) -> &Item {
        &self.log.snapshot
    }

    pub fn last(&self) -> Position {
        position(self.node.log().last_position())
    }

    /// `None` beyond the end of the log, and before its snapshot.
    pub fn position(&self, index: u64) -> Option<Position> {
        let term = self.node.log().entries().get_term(LogIndex::new(index))?;
        Some(Position { term: term.get(), index })
    }

    pub fn contains(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    /// The entries that follow `index`, which the snapshot must not be beyond.
    pub fn entries_after(&self, index: u64) -> &[Item] {
        let slot = |index| (index - self.log.snapshot.position.index) as usize;
        &self.log.entries[slot(index)..slot(self.last().index)]
    }

    /// How much of the log is on disk.
    pub fn durable(&self) -> Position {
        let index =
            self.unfinished.iter().map(|write| write.keeps).fold(self.last().index, u64::min);
        self.position(index).unwrap_or_default()
    }

    /// The last index that may be applied.
    pub fn committed(&self) -> u64 {
        self.log.hard_state.commit.min(self.durable().index)
    }

    pub fn members(&self) -> &Membership {
        &self.members
    }

    pub fn members_at(&self, index: u64) -> Membership {
        let found = self.node.log().get_position_and_config(LogIndex::new(index));
        membership(found.expect("the index is in the log").1)
    }

    /// Whether an acknowledgement of this follower could still help to commit something.
    pub fn counts_on(&self, follower: NodeId) -> bool {
        self.members.is_voter(follower)
            && self.node.follower_match_index(node_id(follower)) > Some(self.node.commit_index())
    }

    /// Becomes a follower in `term`, and grants no further vote in it.
    pub fn step_down(&mut self, term: u64) {
        let vote = self.node.voted_for().filter(|_| term == self.term());
        let (id, log) = (self.node.id(), self.node.log().clone());
        self.node = noraft::Node::restart(id, Term::new(term), vote.or(Some(id)), log);
        self.take_actions(|_| Bytes::new());
    }

    /// Begins the next term as a candidate.
    pub fn campaign(&mut self) {
        self.node.handle_election_timeout();
        self.take_actions(|_| Bytes::new());
    }

    /// Returns whether the vote is granted.
    pub fn vote(&mut self, candidate: NodeId, term: u64, last: Position) -> bool {
        let (from, term, last_position) = (node_id(candidate), Term::new(term), log_position(last));
        let actions = self.handle(&Message::RequestVoteCall { from, term, last_position }, &[]);
        let reply = actions.send_messages.get(&from);
        matches!(reply, Some(Message::RequestVoteReply { vote_granted: true, .. }))
    }

    pub fn count_vote(&mut self, voter: NodeId, term: u64, vote_granted: bool) {
        let (from, term) = (node_id(voter), Term::new(term));
        self.handle(&Message::RequestVoteReply { from, term, vote_granted }, &[]);
    }

    /// Becomes a follower in `term`, if that is later than ours.
    pub fn learn_term(&mut self, from: NodeId, term: u64) {
        self.count_vote(from, term, false);
    }

    pub fn propose(&mut self, data: Bytes) {
        assert!(!self.node.propose_command().is_invalid(), "only a leader proposes");
        self.take_actions(|_| data.clone());
    }

    /// Once a joint membership is committed, the library proposes its new voters alone.
    pub fn propose_members(&mut self, members: &Membership) {
        assert!(!self.node.propose_config(config(members)).is_invalid(), "{members:?} may follow");
        self.take_actions(|_| Bytes::new());
    }

    /// Counts what a follower has on disk, as far as we have it there too.
    pub fn count_ack(&mut self, follower: NodeId, index: u64) {
        let Some(both) = self.position(index.min(self.durable().index)) else { return };
        let (from, term) = (node_id(follower), self.node.current_term());
        self.handle(
            &Message::AppendEntriesReply { from, term, last_position: log_position(both) },
            &[],
        );
    }

    /// Takes the `entries` that follow `previous` in the log of a leader.
    pub fn append(
        &mut self,
        (leader, term): (NodeId, u64),
        previous: Position,
        entries: &[Item],
        commit: u64,
    ) {
        let call = Message::AppendEntriesCall {
            from: node_id(leader),
            term: Term::new(term),
            commit_index: LogIndex::new(commit),
            entries: log_entries(previous, entries),
        };
        self.handle(&call, entries);
    }

    /// Takes the snapshot of the current leader in place of a log that does not reach it.
    pub fn install(&mut self, snapshot: Item) {
        let hard_state = HardState { commit: snapshot.position.index, ..self.log.hard_state };
        let log = Stored { snapshot, hard_state, entries: Vec::new() };
        self.node = start(self.node.id(), &self.founders, &log);
        self.stage(log.into(), 0);
    }

    /// Waits for the log to outgrow the last snapshot, so that snapshots at most double the writes.
    pub fn is_snapshot_due(&self, least_bytes: u64, applied: u64) -> bool {
        self.bytes_since_snapshot >= least_bytes.max(self.log.snapshot.data.len() as u64)
            && applied > self.log.snapshot.position.index
    }

    /// Whether a write is due anyway, so that a snapshot would cost no fsync of its own.
    pub fn has_staged(&self) -> bool {
        self.staged.is_some()
    }

    /// Drops the entries that the snapshot covers, unless the log has been replaced since it was taken.
    pub fn compact(&mut self, snapshot: Item) {
        let applied = snapshot.position.index;
        let is_new = (self.log.snapshot.position.index + 1..=self.committed()).contains(&applied);
        if !is_new || !self.contains(snapshot.position) {
            return;
        }
        let entries = self.entries_after(applied).to_vec();
        let last = log_position(snapshot.position);
        let members = self.members_at(applied);
        if self.node.handle_snapshot_installed(last, config(&members)) {
            let snapshot = Some(Item { members: Some(members), ..snapshot });
            let hard_state = self.log.hard_state;
            self.stage(Write { snapshot, hard_state, entries }, u64::MAX);
        }
    }

    /// Sends a message once all that has changed so far is durable.
    pub fn send_when_durable(&mut self, message: Effect, out: &mut Vec<Effect>) {
        self.unfinished.back_mut().map_or(out, |write| &mut write.messages).push(message);
    }

    /// Gives the store all that has changed, as one write.
    pub fn flush(&mut self, now: Instant, out: &mut Vec<Effect>) {
        let Some(write) = self.staged.take() else { return };
        self.bytes_since_snapshot = match write.snapshot {
            Some(_) => 0,
            None => self.bytes_since_snapshot + write.appended_bytes(),
        };
        self.unfinished.back_mut().expect("a staged write is unfinished").since = Some(now);
        out.push(Effect::Persist(write));
    }

    pub fn persisted(&mut self, out: &mut Vec<Effect>) {
        let write = self.unfinished.pop_front().expect("only a write that was asked for finishes");
        out.extend(write.messages);
    }

    pub fn is_writing(&self) -> bool {
        !self.unfinished.is_empty()
    }

    pub fn oldest_write_age(&self, now: Instant) -> Duration {
        self.unfinished.front().and_then(|it| it.since).map_or(Duration::ZERO, |since| now - since)
    }

    fn handle(&mut self, message: &Message, entries: &[Item]) -> Actions {
        self.node.handle_message(message).expect("what contradicts the snapshot never gets here");
        self.take_actions(|index| {
            entries[(index - entries[0].position.index) as usize].data.clone()
        })
    }

    /// Stages what the library wants stored. `data` gives the contents of a command by its index.
    fn take_actions(&mut self, data: impl Fn(u64) -> Bytes) -> Actions {
        let actions = std::mem::take(self.node.actions_mut());
        let item = |(at, entry): (LogPosition, LogEntry)| {
            let (data, members) = match entry {
                LogEntry::Command => (data(at.index.get()), None),
                LogEntry::Term(_) => (Bytes::new(), None),
                LogEntry::ClusterConfig(config) => (Bytes::new(), Some(membership(&config))),
            };
            Item { position: position(at), data, members }
        };
        let appended = actions.append_log_entries.iter().flat_map(LogEntries::iter_with_positions);
        let entries: Vec<_> = appended.map(item).collect();
        // The library also drops conflicting entries without asking for a write.
        self.members = membership(self.node.config());
        let stored = &mut self.log.hard_state;
        stored.commit = stored.commit.max(self.node.commit_index().get());
        let (term, vote) = (self.node.current_term().get(), self.node.voted_for().map(our_id));
        let hard_state = HardState { term, vote, ..*stored };
        if hard_state != *stored || !entries.is_empty() {
            let keeps = entries.first().map_or(u64::MAX, |first| first.position.index - 1);
            self.stage(Write { snapshot: None, hard_state, entries }, keeps);
        }
        actions
    }

    fn stage(&mut self, write: Write, keeps: u64) {
        self.log.apply(write.clone());
        self.members = membership(self.node.config());
        self.staged = Some(match (self.staged.take(), self.unfinished.back_mut()) {
            (Some(staged), Some(unfinished)) => {
                unfinished.keeps = unfinished.keeps.min(keeps);
                staged.followed_by(write)
            }
            _ => {
                self.unfinished.push_back(Unfinished { since: None, keeps, messages: Vec::new() });
                write
            }
        });
    }
}

fn start(id: noraft::NodeId, founders: &Membership, stored: &Stored) -> noraft::Node {
    let config = config(stored.snapshot.members.as_ref().unwrap_or(founders));
    let HardState { term, vote, .. } = stored.hard_state;
    let log = noraft::Log::new(config, log_entries(stored.snapshot.position, &stored.entries));
    noraft::Node::restart(id, Term::new(term), vote.map(node_id), log)
}

fn log_entries(previous: Position, items: &[Item]) -> LogEntries {
    let mut entries = LogEntries::new(log_position(previous));
    for item in items {
        entries.push(match Term::new(item.position.term) {
            term if term != entries.last_position().term => LogEntry::Term(term),
            _ => {
                item.members.as_ref().map(config).map_or(LogEntry::Command, LogEntry::ClusterConfig)
            }
        });
    }
    entries
}

fn config(members: &Membership) -> ClusterConfig {
    let [voters, new_voters, non_voters] =
        [&members.voters, &members.new_voters, &members.learners]
            .map(|ids| ids.iter().copied().map(node_id).collect());
    ClusterConfig { voters, new_voters, non_voters }
}

fn membership(config: &ClusterConfig) -> Membership {
    let [voters, new_voters, learners] = [&config.voters, &config.new_voters, &config.non_voters]
        .map(|ids| ids.iter().copied().map(our_id).collect());
    Membership { voters, new_voters, learners }
}

fn node_id(id: NodeId) -> noraft::NodeId {
    noraft::NodeId::new(id.get().into())
}

fn our_id(id: noraft::NodeId) -> NodeId {
    NodeId::new(id.get().try_into().expect("the library knows only the ids that we gave it"))
}

fn log_position(Position { term, index }: Position) -> LogPosition {
    LogPosition { term: Term::new(term), index: LogIndex::new(index) }
}

fn position(LogPosition { term, index }: LogPosition) -> Position {
    Position { term: term.get(), index: index.get() }
}
