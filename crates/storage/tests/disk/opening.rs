//! Whose a disk is, and what opening it costs.

use std::sync::Arc;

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
    checkpoint[12] = 5;
    let size = u64::from_le_bytes(checkpoint[16..24].try_into().unwrap()) as usize;
    let sum = crc_fast::crc32_iscsi(&checkpoint[12..24 + size]);
    checkpoint[8..12].copy_from_slice(&sum.to_le_bytes());
    rig.overwrite("a.checkpoint", 0, &checkpoint);

    assert!(matches!(rig.try_restart(), Err(OpenError::Refused(why)) if why.contains("format 5")));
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

/// Changes the header of the frame at this position of the first journal file, and makes its tag again.
fn edit_header(rig: &Rig, name: &str, at: usize, edit: impl FnOnce(&mut [u8])) {
    let file = rig.contents(name);
    let mut header = file[at..at + usize::from(file[at + 10])].to_vec();
    edit(&mut header);
    let [first, second] = rig.options.fixed_secret.unwrap();
    let tagged = [&[0; 8], &(at as u64).to_le_bytes(), &header[8..]].concat();
    let tag = siphasher::sip::SipHasher24::new_with_keys(first, second).hash(&tagged);
    header[..8].copy_from_slice(&tag.to_le_bytes());
    rig.overwrite(name, at as u64, &header);
}

#[test]
fn an_intact_entry_of_a_newer_build_is_refused_and_the_disk_left_untouched() {
    const GROUP_COMMIT_HEADER_BYTES: usize = 41;
    for frame in [0, GROUP_COMMIT_HEADER_BYTES] {
        let mut rig = Rig::with(quiet());
        rig.append(0..1);
        rig.pass(rig.options.tick);
        let (name, at) = rig.find(".journal", 0);
        let start = at as usize / BLOCK_BYTES * BLOCK_BYTES;
        edit_header(&rig, &name, start + frame, |header| header[23] = 23);
        if frame > 0 {
            // The group commit's header has a checksum of all that follows it.
            let mut block = rig.contents(&name)[start..start + BLOCK_BYTES].to_vec();
            let whole = crc_fast::crc64_nvme(&block[41..]);
            block[33..41].copy_from_slice(&whole.to_le_bytes());
            rig.overwrite(&name, start as u64, &block);
            let body = crc_fast::crc64_nvme(&block[25..41]).to_le_bytes();
            edit_header(&rig, &name, start, |header| header[15..23].copy_from_slice(&body));
        }
        let before = contents(&rig.memory);

        let opened = rig.try_restart();

        assert!(matches!(opened, Err(OpenError::Refused(why)) if why.contains("level 23")));
        assert!(contents(&rig.memory) == before);
    }
}

/// See `journal/bugs/disk-counts-as-full-before-its-first-credit.md`.
#[test]
fn a_disk_opens_with_its_credit() {
    let mut rig = Rig::new();
    let credit_bytes = rig.restart().credit_bytes;
    rig.run();
    assert!(credit_bytes > 1 << 30 && credit_bytes == rig.credit());
}
