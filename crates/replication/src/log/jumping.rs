//! A jump: a follower skips to its leader's high watermark, and takes the leader's producer state
//! as of that offset. The skipped offsets become a gap.
//!
//! # Invariant
//!
//! The producer state arrives in pieces. Until the last one, the log and its producer state are
//! unchanged. So is the producer state on disk, unless the log is empty and has nothing to lose.

use bytes::Bytes;
use hawser_model::Offset;
use hawser_protocol::peer::pull::ProducerSnapshot;
use hawser_storage::{Change, SavedState};

use super::{LastSave, Log};
use crate::producer_state::{Incoming, Transfer};
use crate::tail::Tail;

impl Log {
    /// Receives a piece of producer state. An empty log saves each piece as it comes, since one
    /// write of them all could stall its disk. Returns `None` if the piece cannot be decoded.
    pub(crate) fn take_piece(
        &mut self,
        piece: ProducerSnapshot,
        incoming: &mut Incoming,
    ) -> Option<()> {
        if let ProducerSnapshot::Whole(bytes) = &piece
            && self.end() == Offset::ZERO
            && self.pieces_saved == incoming.pieces.len()
        {
            let state = if self.pieces_saved == 0 { SavedState::Full } else { SavedState::Delta };
            let (replica_id, at) = (self.replica_id, Offset::ZERO);
            self.changes.push(Change::Save { replica_id, at, state: state(bytes.clone()) });
            self.pieces_saved += 1;
            self.producer_state.forget_saves();
        }
        incoming.add(piece)
    }

    /// Receives a page of the leader's archive. An empty log saves it at once, as it does a piece.
    pub(crate) fn take_leaders_page(&mut self, number: u32, body: Bytes, incoming: &mut Incoming) {
        if self.end() == Offset::ZERO {
            self.save_page(number, body);
        } else {
            incoming.pages.push((number, body));
        }
    }

    /// Abandons an unfinished jump, and overwrites any of its pieces that were saved.
    pub(crate) fn discard_pieces(&mut self) {
        if self.pieces_saved > 0 {
            self.save_in_full();
        }
    }

    /// Resumes the log at the leader's high watermark `at`, with the leader's producer state as of
    /// there. The log must already agree with the leader's. Returns false if `producer_state`
    /// cannot be decoded, or is a delta that this log has no base for.
    pub(crate) fn jump(
        &mut self,
        at: Offset,
        start: Offset,
        producer_state: ProducerSnapshot,
        earlier: Incoming,
    ) -> bool {
        let Some((state, rest)) = self.take_producer_state(producer_state, earlier) else {
            return false;
        };
        self.truncate(at);
        self.start = self.start.max(start);
        self.gaps.add(self.end()..at);
        self.gaps.remove(Offset::ZERO..self.start);
        self.withhold_unlisted();
        self.tail = Tail::empty_at(at);
        (self.committed, self.noted) = (at, at);
        self.last_save = LastSave { at, committed_weight: self.committed_weight };
        self.refold_uncommitted();
        self.changes.push(Change::Jump { replica_id: self.replica_id, at, start, state });
        // The pieces go to the disk in one write, so a crash leaves all of them or none.
        let save = |piece| Change::Save {
            replica_id: self.replica_id,
            at,
            state: SavedState::Delta(piece),
        };
        self.changes.extend(rest.into_iter().map(save));
        self.drop_spared();
        true
    }

    /// Installs the received producer state. Returns the state to save with the jump, and the
    /// deltas to save after it.
    fn take_producer_state(
        &mut self,
        last: ProducerSnapshot,
        mut incoming: Incoming,
    ) -> Option<(SavedState, Vec<Bytes>)> {
        incoming.add(last.clone())?;
        let Incoming { mut pieces, whole, pages } = incoming;
        match last {
            ProducerSnapshot::Whole(_) => {
                (self.producer_state, self.rebuild) = (whole, None);
                pages.into_iter().for_each(|(number, body)| self.save_page(number, body));
                self.lookups.clear();
                self.lookups.has_missing_page = false;
                let saved = std::mem::take(&mut self.pieces_saved);
                if saved > 0 && saved + 1 == pieces.len() {
                    return Some((SavedState::Delta(pieces.remove(saved)), Vec::new()));
                }
                Some((SavedState::Full(pieces.remove(0)), pieces))
            }
            ProducerSnapshot::Since(since, _)
                if self.producer_state_is_lost() || self.committed < since =>
            {
                None
            }
            ProducerSnapshot::Since(..) => {
                pieces.iter().try_for_each(|changes| self.producer_state.catch_up(changes))?;
                Some((self.producer_state.save(self.last_save.at), Vec::new()))
            }
        }
    }

    pub(crate) fn begin_transfer(&mut self, since: Option<Offset>) -> Transfer {
        self.producer_state.begin_transfer(since, self.limits.piece_entries)
    }

    /// The most CPU that finding one piece of a jump takes, in the unit of [`Self::save`].
    pub fn piece_search_cost(&self) -> usize {
        self.producer_state.piece_search_cost(self.limits.piece_entries)
    }
}
