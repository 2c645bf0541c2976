//! Sends the producer state to a jumping follower in pieces of bounded size, while appends go on.
//!
//! # Invariant
//!
//! Applied in order, the pieces give the producer state as it is when the last one is made. Every
//! producer before the cursor has either been sent as it is now, or is listed to be sent again. So
//! the leader neither freezes nor copies its state, and never looks at all its producers in one
//! step.

use std::collections::VecDeque;

use bytes::Bytes;
use hawser_model::Offset;
use hawser_protocol::peer::pull::ProducerSnapshot;

use super::producer_table::{ProducerTable, Watch};
use super::{ProducerState, SEARCH_COST_BYTES};

/// Looking at this many producers takes about as long as encoding one.
const SEARCHED_PER_SENT: usize = 16;
/// A follower applies a delta all at once. Beyond this many full pieces that would take too long,
/// so it is sent the whole state instead.
const MOST_PIECES_OF_CHANGES: usize = 64;
/// A piece of this many times the usual size holds the largest table.
const MOST_PIECE_GROWTH: usize = 32;
/// Reads that have stopped begin again only at a tick, so these are about what may be sent in one.
const PAGES_READ_AHEAD: usize = 4;

/// The leader's side of a transfer.
#[derive(Debug)]
pub struct Transfer {
    /// Set if the follower has the producer state up to this offset, so that only changes are sent.
    since: Option<Offset>,
    piece_entries: usize,
    cursor: usize,
    changed: Watch,
    next_aborted: Offset,
    entries_sent: usize,
    /// How many pages of the archive have been sent. They go first, and only with the whole state.
    pages_sent: u32,
    /// The next pages, as far as the disk has read them.
    pages: VecDeque<Bytes>,
}

/// The follower's side of a transfer. Its own producer state is untouched until the last piece.
#[derive(Debug, Default)]
pub struct Incoming {
    pub pieces: Vec<Bytes>,
    /// The state built from the pieces so far. It stays empty if they are only changes.
    pub whole: ProducerState,
    /// The pages of the archive that have yet to be saved, with their numbers.
    pub pages: Vec<(u32, Bytes)>,
}

impl ProducerState {
    /// Starts a transfer of the changes from `since` on. It sends the whole state instead if a
    /// producer may have written since then and expired, because the follower would keep its stale
    /// entry.
    pub fn begin_transfer(&mut self, since: Option<Offset>, piece_entries: usize) -> Transfer {
        let since = since.filter(|&since| since >= self.remembers_from);
        Transfer {
            since,
            piece_entries,
            cursor: 0,
            changed: self.producers.watch(),
            next_aborted: since.unwrap_or_default(),
            entries_sent: 0,
            pages_sent: 0,
            pages: VecDeque::new(),
        }
    }

    /// The most CPU that finding one piece takes, as the bytes that could be encoded in that time.
    pub fn piece_search_cost(&self, piece_entries: usize) -> usize {
        self.search_cost().min(piece_entries * SEARCHED_PER_SENT * SEARCH_COST_BYTES)
    }

    /// Applies a piece of changes. Returns `None` if its format is unknown.
    pub fn catch_up(&mut self, changes: &[u8]) -> Option<()> {
        self.absorb(changes, ProducerTable::replace).ok().map(drop)
    }
}

impl Transfer {
    /// Whether this transfer must be replaced by a new one of the whole producer state.
    pub fn must_restart(&self) -> bool {
        let is_long = self.entries_sent > MOST_PIECES_OF_CHANGES * self.piece_entries;
        self.changed.has_lapsed() || self.since.is_some() && is_long
    }

    /// Lets a restarted transfer go on from the pages that `earlier` has sent, which never change.
    /// If archiving has overtaken that one, the pieces double, since it may overtake this one too.
    pub fn after(self, earlier: Self) -> Self {
        let piece_entries = (earlier.piece_entries << u8::from(earlier.changed.has_lapsed()))
            .min(self.piece_entries * MOST_PIECE_GROWTH);
        Self { piece_entries, pages_sent: earlier.pages_sent, pages: earlier.pages, ..self }
    }

    /// The page that must be read before this transfer can go on.
    pub fn awaited_page(&self, producer_state: &ProducerState) -> Option<u32> {
        self.page_to_read(producer_state).filter(|_| self.pages.is_empty())
    }

    /// That page, or one that follows those at hand.
    pub fn page_to_read(&self, producer_state: &ProducerState) -> Option<u32> {
        let next = self.pages_sent + self.pages.len() as u32;
        let is_due = self.since.is_none() && next < producer_state.archive.pages();
        (is_due && self.pages.len() < PAGES_READ_AHEAD).then_some(next)
    }

    pub fn take_page(&mut self, producer_state: &ProducerState, number: u32, body: &Bytes) {
        if self.page_to_read(producer_state) == Some(number) {
            self.pages.push_back(body.clone());
        }
    }

    /// The page that has been read, and its number.
    pub fn next_page(&mut self) -> Option<(u32, Bytes)> {
        let body = self.pages.pop_front()?;
        self.pages_sent += 1;
        Some((self.pages_sent - 1, body))
    }

    /// Encodes the next piece, and returns whether it is the last.
    pub fn next_piece(&mut self, producer_state: &ProducerState) -> (ProducerSnapshot, bool) {
        let (table, most) = (&producer_state.producers, self.piece_entries);
        let again = self.changed.take_before(self.cursor, most);
        let mut producers = Vec::from_iter(again.iter().map(|&place| table.at(place)));
        let search_end = table.count().min(self.cursor + most * SEARCHED_PER_SENT);
        while self.cursor < search_end && producers.len() < again.len() + most {
            let producer = table.at(self.cursor);
            // A marker's offset is not kept, so a producer whose last batch is a marker may have
            // changed.
            if producer.latest_batch().is_none_or(|base| Some(base) >= self.since) {
                producers.push(producer);
            }
            self.cursor += 1;
        }
        let unsent = producer_state.transactions.aborted_from(self.next_aborted);
        // Transactions that a rebuild has hidden may share the offset of their lost marker.
        let last_marker = unsent.get(most - 1).map_or(Offset::MAX, |it| it.marker);
        let (aborted, later) =
            unsent.split_at(unsent.partition_point(|it| it.marker <= last_marker));
        self.next_aborted = aborted.last().map_or(self.next_aborted, |last| last.marker + 1);
        self.entries_sent += producers.len() + aborted.len();

        let is_last = self.cursor == table.count() && self.changed.is_empty() && later.is_empty();
        let expired = (is_last && self.since.is_none()).then_some(&producer_state.expired);
        let known_until = self.since.unwrap_or_default();
        let overtaken = is_last.then(|| producer_state.overtaken.since(known_until));
        let overtaken = overtaken.unwrap_or_default();
        let bytes = producer_state.encode(producers, aborted, overtaken, expired, known_until);
        match self.since {
            Some(since) => (ProducerSnapshot::Since(since, bytes), is_last),
            None => (ProducerSnapshot::Whole(bytes), is_last),
        }
    }
}

impl Incoming {
    /// Adds a piece. Returns `None` if its format is unknown.
    pub fn add(&mut self, piece: ProducerSnapshot) -> Option<()> {
        if let ProducerSnapshot::Whole(bytes) = &piece {
            self.whole.absorb(bytes, ProducerTable::restore).ok()?;
            let size = self.whole.saved_bytes.map_or(0, |(size, _)| size) + bytes.len();
            self.whole.saved_bytes = Some((size, size));
        }
        let (ProducerSnapshot::Whole(bytes) | ProducerSnapshot::Since(_, bytes)) = piece;
        self.pieces.push(bytes);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{LeaderEpoch, ProducerEpoch, ProducerId, Sequence, Timestamp};
    use hawser_protocol::batch::{Builder, Stamp};

    use super::*;

    #[test]
    fn transactions_that_are_hidden_at_one_offset_all_reach_the_follower() {
        let (mut producer_state, time) = (ProducerState::default(), Timestamp::default());
        let writes = [0, 1].map(|number| (ProducerId::new(number), Offset::new(number)));
        for (id, offset) in writes {
            let stamp = Stamp { id, epoch: ProducerEpoch::new(0), sequence: Some(Sequence::ZERO) };
            let batch = Builder::new().transactional(stamp).record(time, None, None).finish();
            producer_state.apply(&batch.place(offset, LeaderEpoch::new(1), time).header);
            producer_state.transactions.hide_before(id, Offset::new(2), None);
        }

        let (mut transfer, mut incoming) =
            (producer_state.begin_transfer(None, 1), Incoming::default());
        for _ in writes {
            incoming.add(transfer.next_piece(&producer_state).0).unwrap();
        }

        for (id, offset) in writes {
            assert!(incoming.whole.transactions.abort_marker_of(id, offset).is_some());
        }
    }
}
