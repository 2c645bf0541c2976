//! What nodes read back from their own disks, outside the storage crate.

use std::sync::Arc;

use bytes::Bytes;
use hawser_controller::Store;
use hawser_model::metadata::Position;
use hawser_model::{FeatureLevel, NodeId};
use hawser_replication::ProducerState;
use hawser_storage::Owner;
use hawser_storage::fs::{Access, BLOCK_BYTES, FileSystem, MemoryFileSystem};

use crate::{MIB, Target, golden, join, split};

/// The frames of a controller's log after its label, with the hard state in each.
pub const CONTROLLER_LOG: Target = Target {
    name: "controller-log",
    run: |input| _ = (open_log(&split(input)), open_file(input)),
    seeds: logs,
    max_heap_bytes: 16 * MIB,
};

/// The data of an entry of that log, and of a snapshot.
pub const CONTROLLER_METADATA: Target = Target {
    name: "controller-metadata",
    run: |data| _ = (open_log(&[&as_entry(data)]), open_log(&[&as_snapshot(data)])),
    seeds: || ["log-entry", "snapshot"].map(|name| golden::samples("controller", name)).concat(),
    max_heap_bytes: 16 * MIB,
};

/// A full state, and the deltas after it.
pub const PRODUCER_STATE: Target = Target {
    name: "producer-state",
    run: restore_producers,
    seeds: || golden::samples("replication", "producer-state").windows(2).map(join).collect(),
    max_heap_bytes: 4 * MIB,
};

fn restore_producers(input: &[u8]) {
    let parts: Vec<_> = split(input).into_iter().map(Bytes::copy_from_slice).collect();
    if let Ok(Some(restored)) = ProducerState::restore(&parts) {
        let again = ProducerState::restore(&[restored.snapshot()]);
        assert!(matches!(again, Ok(Some(_))), "a state that was restored cannot be saved");
    }
}

/// Whether the store opened.
fn open_file(contents: &[u8]) -> bool {
    let fs = MemoryFileSystem::new();
    let file = fs.create("metadata.log", Access::Buffered).expect("the disk is empty");
    file.write_at(0, contents).expect("the disk has space");
    Store::open(Arc::new(fs), &Owner { cluster: String::new(), node: NodeId::new(1) }).is_ok()
}

fn open_log(writes: &[&[u8]]) -> bool {
    open_file(&log_file(FeatureLevel::OLDEST.get() as u8, writes))
}

pub fn log_file(level: u8, writes: &[&[u8]]) -> Vec<u8> {
    const MAX_FRAMES: usize = 16;
    let mut label = encode(&Label { cluster: String::new(), node: NodeId::new(1) });
    label[0] = level;
    let mut contents = Vec::new();
    for body in [&label[..]].iter().chain(writes).take(MAX_FRAMES) {
        let covered = [&(body.len() as u32).to_le_bytes(), *body].concat();
        contents.extend(crc_fast::crc32_iscsi(&covered).to_le_bytes().iter().chain(&covered));
        contents.resize(contents.len().next_multiple_of(BLOCK_BYTES), 0);
    }
    contents
}

fn logs() -> Vec<Vec<u8>> {
    let entries = golden::samples("controller", "log-entry");
    let mut logs = vec![join(&[as_entry(&entries[0]), as_entry(&entries[1])])];
    // These samples are of a level, and of a pair of a label and a write.
    let label_bytes = encode(&Label { cluster: "1".to_owned(), node: NodeId::new(2) }).len() + 1;
    let frames = golden::samples("controller", "log-frames").into_iter();
    logs.extend(frames.map(|pair| [&pair[..1], &pair[label_bytes..]].concat()));
    logs
}

pub fn as_entry(data: &[u8]) -> Vec<u8> {
    encode(&Write { snapshot: None, hard_state: HardState::default(), entries: vec![item(data)] })
}

pub fn as_snapshot(data: &[u8]) -> Vec<u8> {
    encode(&Write { snapshot: Some(item(data)), hard_state: HardState::default(), entries: vec![] })
}

fn item(data: &[u8]) -> Item {
    Item {
        position: Position { term: 1, index: 1 },
        data: Bytes::copy_from_slice(data),
        members: None,
    }
}

fn encode(value: &impl hawser_format::Format) -> Vec<u8> {
    hawser_format::encode(value, FeatureLevel::OLDEST).into()
}

// The controller keeps its own types for these private. A test below shows that they agree.

struct Label {
    cluster: String,
    node: NodeId,
}

struct Write {
    snapshot: Option<Item>,
    hard_state: HardState,
    entries: Vec<Item>,
}

#[derive(Default)]
struct HardState {
    term: u64,
    vote: Option<NodeId>,
    commit: u64,
}

struct Item {
    position: Position,
    data: Bytes,
    members: Option<()>,
}

hawser_format::schema! {
    struct Label { 0 cluster: String, 1 node: NodeId }
    struct Write { 0 snapshot: Option<Item>, 1 hard_state: HardState, 2 entries: Vec<Item> }
    struct HardState { 0 term: u64, 1 vote: Option<NodeId>, 2 commit: u64 }
    struct Item { 0 position: Position, 1 data: Bytes, 2 members: Option<()> }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log whose frames did not match their checksums would open as empty, whatever they held.
    #[test]
    fn the_controller_reads_the_data_in_the_frames_that_are_made_here() {
        let entries = golden::samples("controller", "log-entry");
        assert!(open_log(&[&as_entry(&entries[0])]));
        assert!(!open_log(&[&as_entry(b"unreadable")]));
        assert!(!open_log(&[&as_snapshot(b"unreadable")]));
    }
}
