//! A broker's disk: opens it, reads all of it, and lets maintenance sort and scrub it.
//!
//! An input replaces pieces of the storage crate's golden disk. A piece is a frame or the
//! checkpoint, and every checksum around it is computed again.

use std::path::Path;
use std::sync::{Arc, LazyLock};

use hawser_model::metadata::{Position, Witness};
use hawser_model::{DiskId, MetadataLogId, NodeId, Now, Offset, Timestamp};
use hawser_storage::fs::{Access, BLOCK_BYTES, FileSystem, MemoryFileSystem};
use hawser_storage::{Command, Disk, OpenError, Options, Owner, Priority, ReadId, Recovered};
use hawser_storage::{RecoveredReplica, Ticket, TimeQuery, WorkQueue};

use crate::{MIB, Target, golden, join, split};

/// Pairs of parts: the number of a piece (1) with its new entry, and then its new body.
pub const BROKER_DISK: Target = Target {
    name: "broker-disk",
    run: |input| _ = open_and_use(&altered(input)),
    seeds,
    max_heap_bytes: 32 * MIB,
};

const DISK: DiskId = DiskId::new(1);
const FRAME_FIXED_BYTES: usize = 14;
const CHECKPOINT_ENVELOPE_BYTES: usize = 24;
/// A disk that has not come to rest by then never will.
const MOST_JOBS: usize = 10_000;

static GOLDEN: LazyLock<Vec<(String, Vec<Piece>)>> = LazyLock::new(|| {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/storage/tests/golden");
    let files = hawser_golden::read_folder(&folder.join("disk.2")).into_iter();
    let files = files.filter(|(name, _)| name != "b.checkpoint");
    files.map(|(name, bytes)| (name.clone(), take_apart(&name, &bytes))).collect()
});

/// The checkpoint has only an entry.
#[derive(Clone)]
struct Piece {
    entry: Vec<u8>,
    body: Vec<u8>,
}

fn seeds() -> Vec<Vec<u8>> {
    let pieces = Vec::from_iter(GOLDEN.iter().flat_map(|(_, pieces)| pieces));
    let seed = |number: usize, entry: &[u8], body: &[u8]| {
        join(&[[&[number as u8], entry].concat(), body[..body.len().min(300)].to_vec()])
    };
    let own = pieces.iter().enumerate().map(|(number, it)| seed(number, &it.entry, &it.body));
    // Every other kind of entry goes in place of the last batch that is replayed.
    let last_batch = pieces.iter().rposition(|it| it.entry.starts_with(&[2, 0x84, 0])).unwrap();
    let others = golden::samples("storage", "entry").into_iter();
    own.chain(others.map(|entry| seed(last_batch, &entry, b""))).collect()
}

fn altered(input: &[u8]) -> Vec<(String, Vec<u8>)> {
    let mut files = GOLDEN.clone();
    let mut pieces = Vec::from_iter(files.iter_mut().flat_map(|(_, pieces)| pieces));
    for parts in split(input).chunks(2) {
        if let Some((&number, entry)) = parts[0].split_first() {
            let (at, body) = (usize::from(number) % pieces.len(), parts.get(1).unwrap_or(&entry));
            *pieces[at] =
                Piece { entry: with_modest_numbers(entry), body: with_modest_numbers(body) };
        }
    }
    files.into_iter().map(|(name, pieces)| (name.clone(), put_together(&name, &pieces))).collect()
}

/// Keeps CBOR's integers below 2^56. Storage does not guard against a stored counter, size or offset
/// that is about to overflow, since none can grow that far.
fn with_modest_numbers(bytes: &[u8]) -> Vec<u8> {
    const EIGHT_BYTES_FOLLOW: u8 = 0x1b;
    let previous = [&0].into_iter().chain(bytes);
    bytes
        .iter()
        .zip(previous)
        .map(|(&byte, &it)| if it == EIGHT_BYTES_FOLLOW { 0 } else { byte })
        .collect()
}

fn open_and_use(files: &[(String, Vec<u8>)]) -> Result<Recovered, OpenError> {
    let fs = MemoryFileSystem::new();
    fs.set_capacity(Some(4 * MIB));
    for (name, bytes) in files {
        fs.create(name, Access::Buffered)?.write_at(0, bytes)?;
    }
    let owner = Owner { cluster: "harbour".into(), node: NodeId::new(1) };
    let (options, mut now) = (Options::tiny(), Now::default());
    let (disk, recovered) = Disk::open(Arc::new(fs), &owner, DISK, options.clone(), now)?;
    let position = Position::default();
    let witness =
        Witness { metadata_log_id: MetadataLogId::new(1), position, last_structural: position };
    disk.submit(Command::Write { ticket: Ticket(1), witness, changes: Vec::new() });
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
    disk.submit(Command::ReadHeaders { id, replica_id, range: range.clone() });
    for query in [TimeQuery::Greatest, TimeQuery::AtOrAfter(Timestamp::new(6))] {
        disk.submit(Command::FindTime { id, replica_id, range: range.clone(), query });
    }
}

// The storage crate keeps its layouts private. A test below shows that these agree with them.

fn take_apart(name: &str, mut bytes: &[u8]) -> Vec<Piece> {
    let number = |bytes: &[u8]| u32::from_le_bytes(bytes[..4].try_into().unwrap()) as usize;
    if name.ends_with(".checkpoint") {
        let entry = bytes[CHECKPOINT_ENVELOPE_BYTES..][..number(&bytes[16..])].to_vec();
        return vec![Piece { entry, body: Vec::new() }];
    }
    let mut pieces = Vec::new();
    while bytes.get(4).is_some_and(|&marker| marker != 0) {
        let (header, rest) = bytes.split_at(bytes[5].into());
        let (body, rest) = rest.split_at(number(&header[6..]));
        pieces.push(Piece { entry: header[FRAME_FIXED_BYTES..].to_vec(), body: body.to_vec() });
        bytes = rest;
    }
    pieces
}

fn put_together(name: &str, pieces: &[Piece]) -> Vec<u8> {
    if name.ends_with(".checkpoint") {
        let (version, entry) = (2_u32.to_le_bytes(), &pieces[0].entry);
        let checked = [&version[..], &(entry.len() as u64).to_le_bytes(), entry].concat();
        return [&b"HAWSERCK"[..], &crc_fast::crc32_iscsi(&checked).to_le_bytes(), &checked]
            .concat();
    }
    let (salt, mut file) = (salt(name), Vec::new());
    if !name.ends_with(".journal") {
        pieces.iter().for_each(|it| file.extend(frame(salt, file.len(), &it.entry, &it.body)));
        return file;
    }
    let (header, padding) = ([2, 3], [2, 6]);
    for group_commit in pieces.split_inclusive(|piece| piece.entry == padding) {
        let (start, rest) = (file.len(), file.len() + 32);
        file.resize(rest, 0);
        for piece in group_commit.iter().filter(|it| it.entry != header && it.entry != padding) {
            file.extend(frame(salt, file.len(), &piece.entry, &piece.body));
        }
        let zeros = vec![0; (file.len() + 16).wrapping_neg() % BLOCK_BYTES];
        file.extend(frame(salt, file.len(), &padding, &zeros));
        let fields = [(file.len() - start) as u64, crc_fast::crc64_nvme(&file[rest..])];
        let fields = fields.map(u64::to_le_bytes);
        file[start..rest].copy_from_slice(&frame(salt, start, &header, fields.as_flattened()));
    }
    [file, vec![0; BLOCK_BYTES]].concat()
}

fn frame(salt: u64, position: usize, entry: &[u8], body: &[u8]) -> Vec<u8> {
    let entry = &entry[..entry.len().min(usize::from(u8::MAX) - FRAME_FIXED_BYTES)];
    let marker_and_size = [0xb6, (FRAME_FIXED_BYTES + entry.len()) as u8];
    let of_body = [body.len() as u32, crc_fast::crc32_iscsi(body)].map(u32::to_le_bytes);
    let checked = [&marker_and_size, of_body.as_flattened(), entry].concat();
    let sum = crc_fast::crc32_iscsi(&checked) ^ (scramble(salt ^ position as u64) >> 32) as u32;
    [&sum.to_le_bytes(), &checked[..], body].concat()
}

fn salt(name: &str) -> u64 {
    let serial = name.rsplit('-').next().unwrap().split_once('.').map_or(3, |(number, kind)| {
        let kind = ["journal", "index"].iter().position(|&it| it == kind).unwrap_or(2);
        number.parse::<u64>().unwrap() << 2 | kind as u64
    });
    scramble(scramble(DISK.get()) ^ serial)
}

fn scramble(value: u64) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let value = value.wrapping_add(GOLDEN_RATIO);
    (value ^ (value >> 32)).wrapping_mul(GOLDEN_RATIO).rotate_left(29).wrapping_mul(GOLDEN_RATIO)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With wrong checksums the disk would open as corrupt, whatever its frames held.
    #[test]
    fn a_broker_reads_the_disk_that_is_put_together_here() {
        let recovered = open_and_use(&altered(b"")).unwrap();
        let replica = &recovered.replicas[0];
        assert!(!recovered.lossy && replica.state.is_some());
        assert_eq!((replica.committed, replica.missing.len()), (Offset::new(8), 1));
    }
}
