//! Copies batches that are about to be dropped to a file that only an operator removes.
//!
//! They may be the last copy of acknowledged records. So a disk with no space for the file keeps them,
//! and its group commit waits like any other that finds none.

use std::io;

use hawser_model::ReplicaId;
use hawser_protocol::batch::Batch;

use crate::folder::Folder;
use crate::fs::Access;
use crate::reserve::Grant;

pub fn set_aside(
    folder: &Folder,
    grant: Grant,
    replica_id: ReplicaId,
    batches: &[Batch],
) -> io::Result<()> {
    let Some((first, last)) = batches.first().zip(batches.last()) else { return Ok(()) };
    let name =
        format!("replica-{replica_id}.{}-{}.log.aside", first.header.base, last.header.end());
    let mut bytes = Vec::new();
    batches.iter().for_each(|batch| batch.write(&mut bytes));
    folder.reserve.spend(grant, bytes.len() as u64, || {
        let file = folder.fs.create(&name, Access::Buffered)?;
        file.write_at(0, &bytes)?;
        file.sync().and_then(|()| folder.fs.sync_folder())
    })
}
