//! Recovers each log's batches that no segment's extent covers yet.

use std::io;

use bytes::Bytes;
use hawser_model::ReplicaId;
use hawser_protocol::batch::BatchHeader;

use crate::catalog::{Body, Catalog, Tails};
use crate::checksum::checksum;
use crate::folder::Folder;
use crate::fs::Access;
use crate::journal::PointerReader;
use crate::record::{Entry, Placement, Record};
use crate::segment::{Origin, Scanner, Segment, Step};
use crate::shared::{Purpose, Shared};

/// Reads the batches that a checkpoint left in the journal.
pub fn restore(folder: &Folder, tails: Tails, catalog: &mut Catalog) -> io::Result<()> {
    let mut pointed = PointerReader::new(folder);
    tails.restore(catalog, |location, bytes| {
        let body = pointed.read(location.pointer, bytes)?;
        Ok((body.len() == bytes as usize && checksum(&body) == location.checksum).then_some(body))
    })
}

/// Reads the uncommitted batches that skipped the journal. Their segments are not continued.
pub fn load_placed_tails(shared: &Shared) -> io::Result<()> {
    let replicas: Vec<ReplicaId> = shared.catalog.lock().logs().keys().copied().collect();
    for replica_id in replicas {
        let placed = shared.catalog.lock().update(replica_id, |log| {
            log.placing = None;
            log.uncommitted_mut().map(|it| Some((it.header, it.placement()?))).collect::<Vec<_>>()
        });
        let read =
            |placed: Option<_>| placed.map(|it| read_placed(shared, replica_id, it)).transpose();
        let bodies = placed.into_iter().flatten().map(read).collect::<io::Result<Vec<_>>>()?;
        shared.catalog.lock().update(replica_id, |log| {
            for (batch, body) in log.uncommitted_mut().zip(bodies) {
                if let Body::Placed(_, bytes) = &mut batch.body {
                    *bytes = body.flatten();
                }
            }
        });
    }
    Ok(())
}

/// The batch's body, or `None` if it is corrupt.
fn read_placed(
    shared: &Shared,
    replica_id: ReplicaId,
    (header, at): (BatchHeader, Placement),
) -> io::Result<Option<Bytes>> {
    let segment =
        Segment { bytes: at.end, ..Segment::empty(at.segment, Origin::Bypass, header.base) };
    let mut scanner = Scanner::open(&shared.folder, replica_id, segment, Access::Buffered)?;
    (scanner.cursor.position, scanner.read_ahead_bytes) = (at.start, at.end - at.start);
    match scanner.step()? {
        Step::Frame(frame) if frame.header == header => scanner.body(&frame),
        _ => Ok(None),
    }
}

/// Ends each log before its first corrupt uncommitted batch. That is journaled before any write, in
/// a group commit that also proves that the last one replayed was not torn.
pub fn cut_lost_tails(shared: &Shared) {
    let mut catalog = shared.catalog.lock();
    let mut records = vec![Record::bare(Entry::EndMarker)];
    for (&replica_id, log) in catalog.logs() {
        let end = log.uncommitted().last().map_or(log.committed, |batch| batch.header.end());
        records.extend((end < log.end()).then(|| Record::bare(Entry::LostTail(replica_id, end))));
    }
    for record in &records {
        catalog.apply(record.clone()).expect("any tail may be cut");
    }
    drop(catalog);
    let purpose = if records.len() > 1 { Purpose::Recovery } else { Purpose::EndMarker };
    shared.write_internal(records, purpose);
}
