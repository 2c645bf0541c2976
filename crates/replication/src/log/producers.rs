//! A leader's checks of producers and transactions, against its whole log up to the end offset.

use std::collections::BTreeSet;

use hawser_model::{Offset, ProducerId, Timestamp, TimestampKind, TransactionSerial};
use hawser_protocol::batch::{BatchHeader, Kind, Stamp, Submitted};

use super::Log;
use super::archiving::Archived;
use crate::producer_state::{Finding, Producer, ProducerState, Verdict};
use crate::uncommitted::Uncommitted;

/// How many of the newest batches are searched for a duplicate that is not among its producer's
/// last five.
const MOST_SEARCHED: usize = 1024;

pub(super) fn is_original(header: &BatchHeader, retry: &Submitted) -> bool {
    (header.contents.producer, header.contents.span)
        == (retry.contents.producer, retry.contents.span)
        && retry.fingerprints.matches(header.fingerprint)
}

impl Log {
    /// Checks a batch's producer epoch and sequence against the whole log, committed or not. The
    /// producer `may_have_lost_state` if it may have written records of which this log has no trace.
    pub fn judge(&self, batch: &Submitted, may_have_lost_state: bool) -> Finding {
        let Some(stamp) = batch.contents.producer else { return Finding::Judged(Verdict::Next) };
        let live = self.producer(stamp.id);
        let verdict = match self.state_with_sequence(stamp.id) {
            Archived::State(producer) => producer.judge(stamp),
            Archived::Unread(page) => return Finding::Unread(page),
            Archived::Lost => return Finding::StateLost,
            Archived::Absent => self.producer_state.expired.judge(stamp),
        };
        let is_plain = batch.contents.kind == Kind::Plain;
        let verdict = match verdict {
            Verdict::Unverifiable | Verdict::Forgotten if may_have_lost_state => {
                Verdict::Unverifiable
            }
            Verdict::Unverifiable => self.producer_state.expired.judge_unknown(stamp.id),
            // No retry crosses a marker, and a producer expires only after its transaction's marker.
            Verdict::SequenceUsed if !is_plain && live.is_none() => Verdict::OutOfOrder,
            Verdict::OutOfOrder if is_plain && self.has_passed(stamp) => {
                match self.judge_earlier(stamp) {
                    Ok(verdict) => verdict,
                    Err(page) => return Finding::Unread(page),
                }
            }
            verdict => verdict,
        };
        let original = (verdict == Verdict::SequenceUsed).then(|| self.find(stamp, batch));
        original.flatten().map_or(Finding::Judged(verdict), Finding::Duplicate)
    }

    /// A producer's state in the table, and then its archived ones, newest first.
    fn states(&self, id: ProducerId) -> impl Iterator<Item = Archived> {
        let archived = std::iter::once(id).flat_map(|id| self.archived(id));
        self.producer(id).copied().map(Archived::State).into_iter().chain(archived)
    }

    /// The state that says which sequence is due. If a marker has brought the producer back from
    /// the archive, that is an earlier state of the same epoch.
    fn state_with_sequence(&self, id: ProducerId) -> Archived {
        let mut newest: Option<Producer> = None;
        for state in self.states(id) {
            match state {
                Archived::State(it) if newest.is_some_and(|newer| it.epoch < newer.epoch) => break,
                Archived::State(it) if !it.is_sequence_known() => newest = Some(it),
                Archived::Lost if newest.is_some() => break,
                Archived::State(it) => return self.before_return_of_given_up(it),
                state => return state,
            }
        }
        newest.map_or(Archived::Absent, Archived::State)
    }

    /// A batch that was given up and appended again leaves the sequence where it was. If that batch
    /// has brought its producer back from the archive, only the archived state has that sequence.
    fn before_return_of_given_up(&self, state: Producer) -> Archived {
        if self.given_up().is_empty() || !state.has_few_batches() {
            return Archived::State(state);
        }
        let is_given_up = |base| self.given_up().iter().any(|gap| gap.contains(&base));
        let earlier =
            self.archived(state.id).find(|it| !matches!(it, Archived::State(it) if *it == state));
        match earlier {
            Some(Archived::Unread(page)) => Archived::Unread(page),
            Some(Archived::State(it)) if state.newest_batch_in(&it).is_some_and(is_given_up) => {
                Archived::State(it)
            }
            _ => Archived::State(state),
        }
    }

    /// Checks a sequence from before the producer's latest state began, which may have been when it
    /// came back from the archive. Fails with the page that must be read first.
    fn judge_earlier(&self, stamp: Stamp) -> Result<Verdict, u32> {
        let judge = |archived| match archived {
            Archived::Unread(page) => Some(Err(page)),
            Archived::State(it) if it.epoch < stamp.epoch => Some(Ok(Verdict::OutOfOrder)),
            Archived::State(it) => {
                Some(it.judge(stamp)).filter(|it| *it == Verdict::SequenceUsed).map(Ok)
            }
            Archived::Lost | Archived::Absent => None,
        };
        self.archived(stamp.id).find_map(judge).unwrap_or(Ok(Verdict::OutOfOrder))
    }

    /// The offset at which this batch is already in the log, if that can be found in memory.
    fn find(&self, stamp: Stamp, batch: &Submitted) -> Option<Offset> {
        // A fingerprint that is not keyed can be made to match a batch of any length.
        let (fingerprints, span) = (&batch.fingerprints, batch.contents.span);
        let last = Stamp { sequence: stamp.sequence.map(|it| it.plus(span - 1)), ..stamp };
        let states = [self.producer(stamp.id), self.producer_state.producers.get(stamp.id)];
        let mut latest = self.tail.newest_first().take(MOST_SEARCHED).map(|it| &it.header);
        (states.into_iter().flatten().find_map(|producer| producer.find(fingerprints)))
            .or_else(|| self.archived_states(stamp.id).find_map(|it| it.find(fingerprints)))
            .or_else(|| latest.find(|it| is_original(it, batch)).map(|header| header.base))
            .or_else(|| self.producer_state.overtaken.find(fingerprints))
            .filter(|&base| self.has_passed(last) && base + u64::from(span) <= self.end())
    }

    pub fn set_timestamp_kind(&mut self, kind: TimestampKind) {
        self.producer_state.has_create_times = kind != TimestampKind::LogAppendTime;
    }

    /// The log append time of the batch at `base`, if it is among its producer's last five.
    pub fn append_time(&self, id: ProducerId, base: Offset) -> Option<Timestamp> {
        let live = [self.producer(id), self.producer_state.producers.get(id)];
        let mut states = live.into_iter().flatten().copied().chain(self.archived_states(id));
        states.find_map(|it| it.append_time(base))
    }

    /// Whether the stamp is of its producer's epoch, and before the sequence that is expected.
    pub fn has_passed(&self, stamp: Stamp) -> bool {
        self.last_state(stamp.id).is_some_and(|last| match self.before_return_of_given_up(last) {
            Archived::State(it) => it.has_passed(stamp),
            _ => last.has_passed(stamp),
        })
    }

    /// Whether the log shows that these records were not sent in a transaction that has ended. All of
    /// a committed transaction is in the log, so its sequences are used up. Offsets have none, so their
    /// producer epoch must be new here.
    pub fn rules_out_earlier_transaction(&self, stamp: Stamp) -> bool {
        let expired = &self.producer_state.expired;
        let mut states =
            (self.states(stamp.id).chain(expired.recall(stamp.id).map(Archived::State)))
                .take_while(|it| !matches!(it, Archived::State(it) if it.epoch < stamp.epoch));
        let is_retry = self.in_transaction(stamp.id)
            && self.producer(stamp.id).is_some_and(|it| it.judge(stamp) == Verdict::SequenceUsed);
        (stamp.sequence.is_some() || states.next().is_none())
            && (is_retry || !self.has_passed(stamp))
            && expired.judge_unknown(stamp.id) == Verdict::OutOfOrder
            && states.all(|it| matches!(it, Archived::State(it) if !it.may_have_aborted()))
    }

    /// Whether this producer has written here, or probably has if it is in an unread page.
    pub fn may_know(&self, id: ProducerId) -> bool {
        self.last_state(id).is_some() || self.archived(id).next().is_some()
    }

    /// Whether some producer in memory has written under a login.
    pub fn has_families(&self) -> bool {
        self.producer_state.producers.has_families() || !self.folded().new_members().is_empty()
    }

    /// The ids of a [family](ProducerId::family) that have written here, as far as the archive has been
    /// read. Some may come twice.
    pub fn members_of(&self, family: ProducerId) -> impl Iterator<Item = ProducerId> {
        let new = self.folded().new_members().range(family..).copied();
        (new.take_while(move |it| it.family() == family))
            .chain(self.producer_state.producers.members_of(family))
            .chain(self.archived_members(family))
    }

    /// All that is known of a producer, which may have expired long ago.
    pub fn last_state(&self, id: ProducerId) -> Option<Producer> {
        let earlier = || self.archived_states(id).next().or(self.producer_state.expired.recall(id));
        self.producer(id).copied().or_else(earlier)
    }

    /// The producer's archived states, newest first, as far as they have been read.
    fn archived_states(&self, id: ProducerId) -> impl Iterator<Item = Producer> {
        self.archived(id).map_while(|it| if let Archived::State(it) = it { Some(it) } else { None })
    }

    /// A producer's state, including its uncommitted batches.
    pub fn producer(&self, id: ProducerId) -> Option<&Producer> {
        self.folded().producer(&self.producer_state, id)
    }

    /// A cluster time by which [`Self::producer`] had last written.
    pub fn last_seen(&self, producer: &Producer) -> Timestamp {
        let table = &self.producer_state.producers;
        let is_committed = table.get(producer.id) == Some(producer);
        if is_committed { table.last_seen(producer) } else { producer.last_seen }
    }

    /// Whether the producer has a transaction open, counting uncommitted batches.
    pub fn in_transaction(&self, id: ProducerId) -> bool {
        self.open_since(id).is_some()
    }

    /// The first offset of the producer's open transaction, counting uncommitted batches.
    pub fn open_since(&self, id: ProducerId) -> Option<Offset> {
        self.folded().open_since(&self.producer_state, id)
    }

    /// The producers that have a transaction open, going by the whole log.
    pub fn producers_in_transaction(&self) -> Vec<Producer> {
        let committed = self.producer_state.transactions.open().map(|(id, _)| id);
        let ids: BTreeSet<_> = committed.chain(self.folded().writers()).collect();
        let open = ids.into_iter().filter(|&id| self.in_transaction(id));
        open.filter_map(|id| self.producer(id).copied()).collect()
    }

    /// Whether the marker of this transaction is still to come, going by the whole log. Nothing
    /// may be concluded from a `false` while there is a [`Self::page_with_last_marker`].
    pub fn awaits_marker(&self, id: ProducerId, serial: TransactionSerial) -> bool {
        self.last_marker(id).is_ok_and(|last| last.is_none_or(|last| serial.is_after(last)))
    }

    /// The page of the archive that must be read to know which transaction of this producer ended last.
    pub fn page_with_last_marker(&self, id: ProducerId) -> Option<u32> {
        self.last_marker(id).err()
    }

    /// The transaction of this producer that ended last, or the page that must be read to know it.
    pub fn last_marker(&self, id: ProducerId) -> Result<Option<TransactionSerial>, u32> {
        let found = self.states(id).find_map(|state| match state {
            Archived::State(producer) => producer.last_marker().map(Ok),
            Archived::Unread(page) => Some(Err(page)),
            Archived::Lost | Archived::Absent => None,
        });
        found.or_else(|| self.producer_state.expired.recall(id)?.last_marker().map(Ok)).transpose()
    }

    /// A mirror's copy has only those of transactions.
    pub fn may_have_had_producers(&self) -> bool {
        let ProducerState { producers, archive, expired, .. } = &self.producer_state;
        self.producer_state_is_lost()
            || producers.count() > 0
            || archive.pages() > 0
            || !expired.is_empty()
    }

    pub fn producer_state(&self) -> &ProducerState {
        &self.producer_state
    }

    fn folded(&self) -> &Uncommitted {
        let folded = self.uncommitted.folded.max(self.committed);
        assert_eq!(folded, self.end(), "only a leader is asked about producers");
        &self.uncommitted
    }
}
