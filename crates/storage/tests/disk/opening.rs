//! Whose a disk is, and what opening it costs.

use std::sync::Arc;

use hawser_format::FeatureLevel;
use hawser_model::{DiskId, NodeId, Now};
use hawser_storage::fs::{BLOCK_BYTES, FileSystem, MemoryFileSystem};
use hawser_storage::{Disk, OpenError, Options, Owner, Recovered, check_owner};

use crate::rig::{PLACES, Rig, owner, quiet};

fn open(fs: &MemoryFileSystem, owner: &Owner, id: u64) -> Result<Recovered, OpenError> {
    let opened =
        Disk::open(Arc::new(fs.clone()), owner, DiskId::new(id), Options::tiny(), Now::default());
    opened.map(|(_, recovered)| recovered)
}

fn contents(fs: &MemoryFileSystem) -> Vec<(Vec<u8>, String)> {
    fs.list().unwrap().into_iter().map(|name| (fs.read(&name).unwrap(), name)).collect()
}

#[test]
fn a_disk_keeps_its_identity_until_it_is_emptied() {
    let fs = MemoryFileSystem::new();
    assert_eq!(open(&fs, &owner(), 1).unwrap().disk, DiskId::new(1));
    assert_eq!(open(&fs, &owner(), 2).unwrap().disk, DiskId::new(1));
    fs.wipe();
    assert_eq!(open(&fs, &owner(), 3).unwrap().disk, DiskId::new(3));
}

#[test]
fn another_nodes_or_clusters_disk_is_refused_and_left_untouched() {
    let mut rig = Rig::new();
    rig.append(0..10);
    rig.memory.crash();
    let before = contents(&rig.memory);

    for other in
        [Owner { node: NodeId::new(2), ..owner() }, Owner { cluster: "dock".into(), ..owner() }]
    {
        assert!(matches!(
            check_owner(Arc::new(rig.memory.clone()), &other),
            Err(OpenError::Refused(_))
        ));
        assert!(matches!(open(&rig.memory, &other, 2), Err(OpenError::Refused(_))));
    }

    assert!(check_owner(Arc::new(rig.memory.clone()), &owner()).is_ok());
    assert!(contents(&rig.memory) == before);
}

#[test]
fn a_disk_in_use_is_refused() {
    let rig = Rig::new();
    assert!(matches!(open(&rig.memory, &owner(), 2), Err(OpenError::Refused(_))));
}

#[test]
fn a_newer_format_is_refused() {
    let mut rig = Rig::new();
    let mut checkpoint = rig.memory.read("a.checkpoint").unwrap();
    checkpoint[12] += 1;
    let size = u64::from_le_bytes(checkpoint[16..24].try_into().unwrap()) as usize;
    let sum = crc_fast::crc32_iscsi(&checkpoint[12..24 + size]);
    checkpoint[8..12].copy_from_slice(&sum.to_le_bytes());
    rig.overwrite("a.checkpoint", 0, &checkpoint);

    assert!(matches!(rig.try_restart(), Err(OpenError::Refused(why)) if why.contains("format 3")));
}

#[test]
fn the_work_of_recovery_does_not_grow_with_the_log() {
    for place in PLACES {
        let operations_to_recover = |batches: u64| {
            let mut rig = Rig::keeping_in(place, quiet());
            (0..batches / 10).for_each(|n| rig.append(10 * n..10 * n + 10));
            rig.save(batches, b"state");
            rig.checkpoint();
            let before = rig.memory.operations();
            rig.restart();
            rig.memory.operations() - before
        };
        assert!(operations_to_recover(10_000) <= operations_to_recover(1000) + 10);
    }
}

/// Rewrites the feature level of the frame at this position, and its salted checksum with it.
fn stamp_with_a_later_level(rig: &Rig, name: &str, at: usize) {
    let file = rig.contents(name);
    let mut header = file[at..at + usize::from(file[at + 5])].to_vec();
    let before = crc_fast::crc32_iscsi(&header[4..]);
    header[14] = 23;
    let change = before ^ crc_fast::crc32_iscsi(&header[4..]);
    header.iter_mut().zip(change.to_le_bytes()).for_each(|(byte, change)| *byte ^= change);
    rig.overwrite(name, at as u64, &header);
}

#[test]
fn an_intact_entry_of_a_newer_build_is_refused_and_the_disk_left_untouched() {
    const GROUP_COMMIT_HEADER_BYTES: usize = 32;
    for frame in [0, GROUP_COMMIT_HEADER_BYTES] {
        // Frames of this level can be made without the disk's key.
        let mut rig = Rig::at_level(FeatureLevel::OLDEST, quiet());
        rig.append(0..1);
        rig.pass(rig.options.tick);
        let (name, at) = rig.find(".journal", 0);
        let start = at as usize / BLOCK_BYTES * BLOCK_BYTES;
        stamp_with_a_later_level(&rig, &name, start + frame);
        if frame > 0 {
            // The group commit's header has a checksum of all that follows it.
            let mut block = rig.contents(&name)[start..start + BLOCK_BYTES].to_vec();
            let before = crc_fast::crc32_iscsi(&block[4..16]);
            let whole = crc_fast::crc64_nvme(&block[32..]);
            block[24..32].copy_from_slice(&whole.to_le_bytes());
            let body = crc_fast::crc32_iscsi(&block[16..32]);
            block[10..14].copy_from_slice(&body.to_le_bytes());
            let change = before ^ crc_fast::crc32_iscsi(&block[4..16]);
            block.iter_mut().zip(change.to_le_bytes()).for_each(|(byte, change)| *byte ^= change);
            rig.overwrite(&name, start as u64, &block);
        }
        let before = contents(&rig.memory);

        let opened = rig.try_restart();

        assert!(matches!(opened, Err(OpenError::Refused(why)) if why.contains("level 23")));
        assert!(contents(&rig.memory) == before);
    }
}
