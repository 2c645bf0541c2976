//! A broker's disk: opens it, reads all of it, and lets maintenance sort and scrub it.

use std::sync::{Arc, LazyLock};

use hawser_model::metadata::{Position, Witness};
use hawser_model::{DiskId, FeatureLevel, MetadataLogId, NodeId, Now, Offset, Timestamp};
use hawser_storage::fs::MemoryFileSystem;
use hawser_storage::{Command, Disk, OpenError, Options, Owner, Priority, ReadId, Recovered};
use hawser_storage::{RecoveredReplica, SavedMetadata, Ticket, TimeQuery, WorkQueue};

use crate::pieces::{DISK_ID, Piece, Pieces, damage, in_memory};
use crate::{MIB, Target};

pub const BROKER_DISK: Target = Target {
    name: "broker-disk",
    run: |input| _ = open_and_use(in_memory(&PLAIN.altered(input))),
    seeds: || PLAIN.seeds(),
    max_heap_bytes: 32 * MIB,
};

/// The same with a copy of the metadata, and a damaged journal that recovery mends from its outlines.
pub const MENDED_DISK: Target = Target {
    name: "mended-disk",
    run: |input| _ = open_and_use(with_damaged_journal(input)),
    seeds: || WHOLE.seeds(),
    max_heap_bytes: 32 * MIB,
};

/// What the envelope of a checkpoint in chunks holds. The disk is another cluster's, so it is only read.
pub const CHUNKED_CHECKPOINT: Target = Target {
    name: "chunked-checkpoint",
    run: |input| _ = open_chunked(input),
    seeds: || vec![golden_chunks()],
    max_heap_bytes: 32 * MIB,
};

/// A disk that has not come to rest by then never will.
const MOST_JOBS: usize = 10_000;

static PLAIN: LazyLock<Pieces> =
    LazyLock::new(|| Pieces::of("storage", 4, &["b.checkpoint", ".outline", ".twin"]));

static WHOLE: LazyLock<Pieces> = LazyLock::new(|| {
    let mut whole = Pieces::of("storage", 4, &["b.checkpoint"]);
    let saved = SavedMetadata { witness: witness(), pieces: vec!["metadata".into()] };
    let body = hawser_format::encode(&saved, FeatureLevel::OLDEST).to_vec();
    whole.files.push(("cluster.metadata".into(), vec![Piece { entry: vec![4, 6], body }; 2]));
    whole
});

fn with_damaged_journal(input: &[u8]) -> MemoryFileSystem {
    let mut files = WHOLE.altered(input);
    damage(&mut files, ".journal");
    in_memory(&files)
}

fn golden_chunks() -> Vec<u8> {
    const ENVELOPE_BYTES: usize = 24;
    const TRAILER_BYTES: usize = 8;
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/storage/tests/golden/chunks");
    let (_, bytes) = hawser_golden::read_folder(folder.as_ref()).remove(0);
    bytes[ENVELOPE_BYTES..bytes.len() - TRAILER_BYTES].to_vec()
}

fn open_chunked(body: &[u8]) -> Result<Recovered, OpenError> {
    let checked = [&4_u32.to_le_bytes()[..], &(body.len() as u64).to_le_bytes(), body].concat();
    let sum = crc_fast::crc32_iscsi(&checked).to_le_bytes();
    let fs = in_memory(&[("a.checkpoint".into(), [&b"HAWSERCK"[..], &sum, &checked].concat())]);
    let (owner, id) = (Owner { cluster: "nobody's".into(), ..owner() }, DiskId::new(DISK_ID));
    Disk::open(Arc::new(fs), &owner, id, Options::tiny(), Now::default()).map(|it| it.1)
}

pub fn owner() -> Owner {
    Owner { cluster: "harbour".into(), node: NodeId::new(1) }
}

fn witness() -> Witness {
    let position = Position::default();
    Witness { metadata_log_id: MetadataLogId::new(1), position, last_structural: position }
}

pub fn open_and_use(fs: MemoryFileSystem) -> Result<Recovered, OpenError> {
    let (options, id, mut now) = (Options::tiny(), DiskId::new(DISK_ID), Now::default());
    let (disk, recovered) = Disk::open(Arc::new(fs), &owner(), id, options.clone(), now)?;
    disk.submit(Command::Write { ticket: Ticket(1), witness: witness(), changes: Vec::new() });
    // The first reads find batches in the journal, and the last find them sorted.
    for _ in 0..3 {
        recovered.replicas.iter().for_each(|it| ask(&disk, it));
        let mut work = |queue| disk.work(queue, now, &mut Vec::new());
        let is_idle = (0..MOST_JOBS).any(|_| !WorkQueue::ALL.into_iter().rev().any(&mut work));
        assert!(is_idle, "the disk never comes to rest");
        now.instant = now.instant + options.journal_file_age;
    }
    Ok(recovered)
}

fn ask(disk: &Disk, replica: &RecoveredReplica) {
    let (id, replica_id, end) = (ReadId(0), replica.replica_id, replica.committed);
    for start in (replica.start.get()..end.get()).take(10).map(Offset::new) {
        let priority = [Priority::Client, Priority::Bulk][start.get() as usize % 2];
        disk.submit(Command::Read { id, replica_id, range: start..end, max_bytes: 600, priority });
    }
    let range = replica.start..end;
    disk.submit(Command::ReadHeaders {
        id,
        replica_id,
        range: range.clone(),
        priority: Priority::Bulk,
    });
    for query in [TimeQuery::Greatest, TimeQuery::AtOrAfter(Timestamp::new(6))] {
        disk.submit(Command::FindTime { id, replica_id, range: range.clone(), query });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With wrong checksums the disk would open as corrupt, whatever its frames held.
    #[test]
    fn a_broker_reads_the_disk_that_is_put_together_here() {
        let recovered = open_and_use(in_memory(&PLAIN.altered(b""))).unwrap();
        let replica = &recovered.replicas[0];
        assert!(!recovered.lossy && !recovered.damaged_end && replica.state.is_some());
        assert_eq!((replica.committed, replica.missing.len()), (Offset::new(8), 1));
    }

    #[test]
    fn a_checkpoint_in_chunks_is_read_as_far_as_its_owner() {
        let refusal = open_chunked(&golden_chunks()).err().map(|it| it.to_string());
        assert!(refusal.as_ref().is_some_and(|it| it.contains("nobody's")), "{refusal:?}");
    }

    #[test]
    fn it_reads_the_outlines_and_the_copy_of_the_metadata_too() {
        let recovered = open_and_use(with_damaged_journal(b"")).unwrap();
        assert!(recovered.rows.contains("mended") && recovered.metadata.is_some());
        assert_eq!(recovered.replicas[0].committed, Offset::new(8));
    }
}
