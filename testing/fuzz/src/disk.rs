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
const FRAME_FIXED_BYTES: usize = 23;
const CHECKPOINT_ENVELOPE_BYTES: usize = 24;
/// A disk that has not come to rest by then never will.
const MOST_JOBS: usize = 10_000;

static GOLDEN: LazyLock<Vec<(String, Vec<Piece>)>> = LazyLock::new(|| {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/storage/tests/golden");
    let files = hawser_golden::read_folder(&folder.join("disk.4")).into_iter();
    let files = files.filter(|(name, _)| {
        !["b.checkpoint", ".outline", ".twin"].iter().any(|it| name.ends_with(it))
    });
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
    let last_batch = pieces.iter().rposition(|it| it.entry.starts_with(&[4, 0x84, 0])).unwrap();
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
    while bytes.get(8).is_some_and(|&marker| marker != 0) {
        let (header, rest) = bytes.split_at(bytes[10].into());
        let (body, rest) = rest.split_at(number(&header[11..]));
        pieces.push(Piece { entry: header[FRAME_FIXED_BYTES..].to_vec(), body: body.to_vec() });
        bytes = rest;
    }
    pieces
}

fn put_together(name: &str, pieces: &[Piece]) -> Vec<u8> {
    if name.ends_with(".checkpoint") {
        let (version, entry) = (3_u32.to_le_bytes(), &pieces[0].entry);
        let checked = [&version[..], &(entry.len() as u64).to_le_bytes(), entry].concat();
        return [&b"HAWSERCK"[..], &crc_fast::crc32_iscsi(&checked).to_le_bytes(), &checked]
            .concat();
    }
    let (serial, mut file) = (serial(name), Vec::new());
    if !name.ends_with(".journal") {
        pieces.iter().for_each(|it| file.extend(frame(serial, file.len(), &it.entry, &it.body)));
        return file;
    }
    let (header, padding) = ([4, 3], [4, 6]);
    let has_end_mark = pieces.last().is_some_and(|it| it.entry.starts_with(&[4, 0x82, 8]));
    let (pieces, end_mark) = pieces.split_at(pieces.len() - usize::from(has_end_mark));
    for group_commit in pieces.split_inclusive(|piece| piece.entry == padding) {
        let (start, rest) = (file.len(), file.len() + 41);
        file.resize(rest, 0);
        for piece in group_commit.iter().filter(|it| it.entry != header && it.entry != padding) {
            file.extend(frame(serial, file.len(), &piece.entry, &piece.body));
        }
        let zeros = vec![0; (file.len() + 25).wrapping_neg() % BLOCK_BYTES];
        file.extend(frame(serial, file.len(), &padding, &zeros));
        let fields = [(file.len() - start) as u64, crc_fast::crc64_nvme(&file[rest..])];
        let fields = fields.map(u64::to_le_bytes);
        file[start..rest].copy_from_slice(&frame(serial, start, &header, fields.as_flattened()));
    }
    end_mark.iter().for_each(|it| file.extend(frame(serial, file.len(), &it.entry, &it.body)));
    [file, vec![0; BLOCK_BYTES]].concat()
}

fn frame(serial: u64, position: usize, entry: &[u8], body: &[u8]) -> Vec<u8> {
    let entry = &entry[..entry.len().min(usize::from(u8::MAX) - FRAME_FIXED_BYTES)];
    let marker = [0, 1].map(|at| tag(serial, u64::MAX, &[])[at].max(1));
    let (header_bytes, body_bytes) =
        ([(FRAME_FIXED_BYTES + entry.len()) as u8], (body.len() as u32).to_le_bytes());
    let sum = crc_fast::crc64_nvme(body).to_le_bytes();
    let tagged = [&marker[..], &header_bytes, &body_bytes, &sum, entry].concat();
    [&tag(serial, position as u64, &tagged), &tagged[..], body].concat()
}

fn tag(serial: u64, position: u64, bytes: &[u8]) -> [u8; 8] {
    let [first, second] = Options::tiny().fixed_secret.unwrap();
    let all = [&serial.to_le_bytes(), &position.to_le_bytes(), bytes].concat();
    siphasher::sip::SipHasher24::new_with_keys(first, second).hash(&all).to_le_bytes()
}

fn serial(name: &str) -> u64 {
    name.rsplit('-').next().unwrap().split_once('.').map_or(3, |(number, kind)| {
        let kind = ["journal", "index"].iter().position(|&it| it == kind).unwrap_or(2);
        number.parse::<u64>().unwrap() << 2 | kind as u64
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With wrong checksums the disk would open as corrupt, whatever its frames held.
    #[test]
    fn a_broker_reads_the_disk_that_is_put_together_here() {
        let recovered = open_and_use(&altered(b"")).unwrap();
        let replica = &recovered.replicas[0];
        assert!(!recovered.lossy && !recovered.damaged_end && replica.state.is_some());
        assert_eq!((replica.committed, replica.missing.len()), (Offset::new(8), 1));
    }
}
