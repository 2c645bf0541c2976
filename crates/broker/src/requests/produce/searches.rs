//! A leader's searches for the originals of retries, which outlast the requests that began them.
//!
//! # Invariant
//!
//! However soon a client gives up each try, the log is read once for its batch, and a later try gets the
//! result. But not in another leader epoch, since the log may have been truncated.

use std::sync::{Arc, Weak};

use hawser_model::LeaderEpoch;
use hawser_protocol::batch::{Fingerprint, Stamp, Submitted};
use hawser_replication::{Log, RetrySearch};

use crate::generations::{Generations, Writer};
use crate::view::Named;

/// The most batches that a producer has in flight to one partition.
const MOST_IN_FLIGHT: usize = 5;

#[derive(Default)]
pub struct Searches {
    kept: Generations<Vec<Kept>>,
    reading: Generations<Vec<(Stamp, Weak<()>)>>,
}

struct Kept {
    epoch: LeaderEpoch,
    search: Box<RetrySearch>,
    /// If it is over, the records that it was for.
    ended_for: Option<Fingerprint>,
}

/// While a request holds this, no other reads the log for the same batch.
pub type Turn = Arc<()>;

impl Searches {
    /// Keeps the searches for the last few batches that a producer has retried. Of two for one batch,
    /// the one that is ahead stays.
    pub fn keep(&mut self, named: Named, search: Box<RetrySearch>) {
        self.put(named, Kept { epoch: named.partition.epoch, search, ended_for: None });
    }

    /// Keeps a search that is over, since its client may no longer be listening.
    pub fn keep_result(&mut self, named: Named, batch: &Submitted, search: Box<RetrySearch>) {
        self.put(
            named,
            Kept {
                epoch: named.partition.epoch,
                search,
                ended_for: Some(batch.fingerprints.stored()),
            },
        );
    }

    pub fn take(
        &mut self,
        log: &Log,
        named: Named,
        (batch, stamp): (&Submitted, Stamp),
    ) -> Option<Box<RetrySearch>> {
        let Kept { search, ended_for, .. } = self.remove(named, stamp)?;
        ended_for
            .is_none_or(|it| it == batch.fingerprints.stored() && search.still_holds(log))
            .then_some(search)
    }

    pub fn take_turn(&mut self, named: Named, stamp: Stamp) -> Option<Turn> {
        let mut reading =
            self.reading.get(writer(named, stamp)).map(std::mem::take).unwrap_or_default();
        reading.retain(|(_, turn)| turn.strong_count() > 0);
        let turn = reading.iter().all(|(it, _)| *it != stamp).then(Turn::default);
        reading.extend(turn.as_ref().map(|it| (stamp, Arc::downgrade(it))));
        self.reading.insert(writer(named, stamp), reading);
        turn
    }

    fn put(&mut self, named: Named, new: Kept) {
        let stamp = new.search.stamp();
        let rival = self.remove(named, stamp).filter(|it| it.search.is_ahead_of(&new.search));
        let mut kept = self.kept.get(writer(named, stamp)).map(std::mem::take).unwrap_or_default();
        kept.drain(..kept.len().saturating_sub(MOST_IN_FLIGHT - 1));
        kept.push(rival.unwrap_or(new));
        self.kept.insert(writer(named, stamp), kept);
    }

    fn remove(&mut self, named: Named, stamp: Stamp) -> Option<Kept> {
        let kept = self.kept.get(writer(named, stamp))?;
        let found = kept.remove(kept.iter().position(|it| it.search.stamp() == stamp)?);
        (found.epoch == named.partition.epoch).then_some(found)
    }
}

fn writer(named: Named, stamp: Stamp) -> Writer {
    (named.id, stamp.id, stamp.epoch)
}
