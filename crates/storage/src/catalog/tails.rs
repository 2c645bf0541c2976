//! The batches that no segment holds yet, as a checkpoint records them.
//!
//! # Invariant
//!
//! A checkpoint frees the journal, so it either contains each such batch or keeps the journal file
//! that has it. Under heavy load these batches come to many megabytes, which would be written again
//! if the checkpoint contained them.

use bytes::Bytes;
use hawser_model::ReplicaId;
use hawser_protocol::batch::{Batch, BatchHeader};
use serde::{Deserialize, Serialize};

use super::uncommitted::Uncommitted;
use super::{Body, Catalog, Log};
use crate::journal::JournalLocation;
use crate::record::Placement;
use crate::volume::Volume;

#[derive(Default, Serialize, Deserialize)]
pub struct Tails(Vec<(ReplicaId, BatchHeader, Whereabouts)>);

#[derive(Serialize, Deserialize)]
enum Whereabouts {
    /// The body is in the checkpoint. `None` if it is corrupt.
    Carried(Option<Bytes>),
    Journal {
        location: JournalLocation,
        bytes: u32,
    },
    Placed(Placement),
}

impl Tails {
    /// The uncommitted batches, which a flush leaves in memory. Those in the last two volumes stay
    /// in the journal, and the bodies of older ones are copied.
    pub fn uncommitted(catalog: &Catalog) -> Self {
        let left_from = Some(catalog.shelf.current().previous());
        Self::of(
            catalog,
            left_from.filter(|&it| catalog.shelf.holds(it)).or(Some(catalog.shelf.current())),
            false,
        )
    }

    /// Copies the body of every batch that is in memory.
    pub fn all(catalog: &Catalog) -> Self {
        Self::of(catalog, None, true)
    }

    fn of(catalog: &Catalog, left_from: Option<Volume>, with_unwritten: bool) -> Self {
        let locate = |body: Option<&Bytes>, location: Option<JournalLocation>| {
            let left = location.filter(|it| left_from.is_some_and(|from| it.volume >= from));
            match left.zip(body) {
                Some((location, body)) => {
                    Whereabouts::Journal { location, bytes: body.len() as u32 }
                }
                None => Whereabouts::Carried(body.cloned()),
            }
        };
        let mut tails = Vec::new();
        for (&replica_id, log) in catalog.logs() {
            for batch in log.unwritten().iter().take_while(|_| with_unwritten) {
                tails.push((replica_id, batch.header, locate(Some(&batch.body), None)));
            }
            for it in log.uncommitted_entries() {
                let whereabouts = match &it.body {
                    Body::Journaled(body, location) => locate(body.as_ref(), *location),
                    Body::Placed(placement, _) => Whereabouts::Placed(*placement),
                };
                tails.push((replica_id, it.header, whereabouts));
            }
        }
        Self(tails)
    }

    /// The first volume that recovery from this checkpoint reads.
    pub fn oldest_needed(&self, catalog: &Catalog) -> Volume {
        let volumes = self.0.iter().filter_map(|(.., whereabouts)| match whereabouts {
            Whereabouts::Journal { location, .. } => Some(location.volume),
            _ => None,
        });
        volumes.fold(catalog.shelf.current(), Volume::min)
    }

    /// Gives the batches back to their logs. `read` returns `None` for a body that is corrupt.
    pub fn restore<E>(
        self,
        catalog: &mut Catalog,
        mut read: impl FnMut(JournalLocation, u32) -> Result<Option<Bytes>, E>,
    ) -> Result<(), E> {
        for (replica_id, header, whereabouts) in self.0 {
            let body = match whereabouts {
                Whereabouts::Carried(body) => Body::Journaled(body, None),
                Whereabouts::Journal { location, bytes } => {
                    Body::Journaled(read(location, bytes)?, None)
                }
                Whereabouts::Placed(placement) => Body::Placed(placement, None),
            };
            catalog.update(replica_id, |log| restore_batch(log, header, body));
        }
        Ok(())
    }
}

fn restore_batch(log: &mut Log, header: BatchHeader, body: Body) {
    match body {
        _ if header.base >= log.committed => log.push_uncommitted(Uncommitted { header, body }),
        Body::Journaled(Some(body), _) => log.push_unwritten(Batch { header, body }),
        Body::Journaled(None, _) => log.note_corrupt(header),
        Body::Placed(..) => {}
    }
}
