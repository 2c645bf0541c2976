//! Copies batches that are about to be dropped to a file that only an operator removes.

use std::io;

use hawser_model::ReplicaId;
use hawser_protocol::batch::Batch;

use crate::folder::Folder;
use crate::fs::{Access, if_found, is_full};

pub fn set_aside(folder: &Folder, replica_id: ReplicaId, batches: &[Batch]) -> io::Result<()> {
    let Some((first, last)) = batches.first().zip(batches.last()) else { return Ok(()) };
    let name =
        format!("replica-{replica_id}.{}-{}.log.aside", first.header.base, last.header.end());
    let mut bytes = Vec::new();
    batches.iter().for_each(|batch| batch.write(&mut bytes));
    let write = || {
        let file = folder.fs.create(&name, Access::Buffered)?;
        file.write_at(0, &bytes)?;
        file.sync().and_then(|()| folder.fs.sync_folder())
    };
    match write() {
        Err(error) if is_full(&error) => {
            tracing::error!(disk = %folder.label.disk, name, "no space to set batches aside");
            if_found(folder.fs.remove(&name)).map(drop)
        }
        written => written,
    }
}
