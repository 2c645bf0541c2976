//! A log skips to its leader's high watermark, and takes the leader's ledger as of there.
//!
//! # Invariant
//!
//! Until the last piece has come, the log and its ledger are as they were. So is what the disk has
//! of that ledger, unless the log is empty and has nothing to lose.

use bytes::Bytes;
use hawser_model::Offset;
use hawser_protocol::peer::pull::LedgerState;
use hawser_storage::{Change, SavedState};

use super::Log;
use crate::ledger::{Incoming, Transfer};
use crate::tail::Tail;

impl Log {
    /// An empty log saves each piece as it comes, since one write of them all could stall its disk.
    /// `None` if the piece is of no use.
    pub(crate) fn take_piece(&mut self, piece: LedgerState, incoming: &mut Incoming) -> Option<()> {
        if let LedgerState::Whole(bytes) = &piece
            && self.end() == Offset::ZERO
            && self.pieces_saved == incoming.pieces.len()
        {
            let state = if self.pieces_saved == 0 { SavedState::Full } else { SavedState::Delta };
            let (copy, at) = (self.copy, Offset::ZERO);
            self.changes.push(Change::Save { copy, at, state: state(bytes.clone()) });
            self.pieces_saved += 1;
            self.ledger.forget_saves();
        }
        incoming.add(piece)
    }

    /// The pieces so far will not be completed.
    pub(crate) fn discard_pieces(&mut self) {
        if self.pieces_saved > 0 {
            self.save_in_full();
        }
    }

    /// Resumes at the leader's committed offset `at`, with its ledger as of there. All that this
    /// log has must agree with the leader's. False if `ledger` is of no use.
    pub(crate) fn jump(
        &mut self,
        at: Offset,
        start: Offset,
        ledger: LedgerState,
        earlier: Incoming,
    ) -> bool {
        let Some((state, rest)) = self.take_ledger(ledger, earlier) else { return false };
        self.truncate(at);
        self.start = self.start.max(start);
        self.gaps.add(self.end()..at);
        self.gaps.remove(Offset::ZERO..self.start);
        self.tail = Tail::empty_at(at);
        (self.committed, self.noted, self.last_save) = (at, at, (at, self.committed_weight));
        self.refold_uncommitted();
        self.changes.push(Change::Jump { copy: self.copy, at, start, state });
        // They go to the disk in the same write, so a crash leaves all of them or none.
        let save = |piece| Change::Save { copy: self.copy, at, state: SavedState::Delta(piece) };
        self.changes.extend(rest.into_iter().map(save));
        true
    }

    /// Returns what must be saved of it, and the deltas that must follow that.
    fn take_ledger(
        &mut self,
        last: LedgerState,
        mut incoming: Incoming,
    ) -> Option<(SavedState, Vec<Bytes>)> {
        incoming.add(last.clone())?;
        let Incoming { mut pieces, whole } = incoming;
        match last {
            LedgerState::Whole(_) => {
                (self.ledger, self.rebuild) = (whole, None);
                let saved = std::mem::take(&mut self.pieces_saved);
                if saved > 0 && saved + 1 == pieces.len() {
                    return Some((SavedState::Delta(pieces.remove(saved)), Vec::new()));
                }
                Some((SavedState::Full(pieces.remove(0)), pieces))
            }
            LedgerState::Since(since, _) if self.ledger_is_lost() || self.committed < since => None,
            LedgerState::Since(..) => {
                pieces.iter().try_for_each(|changes| self.ledger.catch_up(changes))?;
                Some((self.ledger.save(self.last_save.0), Vec::new()))
            }
        }
    }

    pub(crate) fn begin_transfer(&mut self, since: Option<Offset>) -> Transfer {
        self.ledger.begin_transfer(since, self.limits.piece_entries)
    }

    /// What the search for the last piece of a jump may take, as bytes that could be encoded.
    pub fn piece_search_cost(&self) -> usize {
        self.ledger.piece_search_cost(self.limits.piece_entries)
    }
}
