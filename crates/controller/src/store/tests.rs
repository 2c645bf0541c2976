//! The store on disks that tear, rot and fill up.

use bytes::Bytes;
use hawser_model::TopicId;
use hawser_model::metadata::{Position, Record};
use hawser_protocol::peer::status_query::ClusterEvent;
use hawser_storage::fs::MemoryFileSystem;

use super::files::LOG;
use super::*;
use crate::image::ImageSnapshot;

fn open(fs: &MemoryFileSystem, node: u32) -> Result<(Store, Stored), OpenError> {
    Store::open(Arc::new(fs.clone()), &Owner { cluster: "c".into(), node: NodeId::new(node) })
}

/// Decisions that fill more than one block.
fn decisions() -> Bytes {
    let event = ClusterEvent { title: "7".repeat(5000), ..ClusterEvent::default() };
    Decisions { event_log: vec![event], ..Decisions::default() }.encode(FeatureLevel::OLDEST)
}

fn append(term: u64, index: u64) -> Write {
    let entry = Item { position: Position { term, index }, data: decisions(), members: None };
    Write {
        snapshot: None,
        hard_state: HardState { term, vote: None, commit: 0 },
        entries: vec![entry],
    }
}

fn snapshot(index: u64) -> Write {
    let mut image = MetadataImage::default();
    image.apply(Position { term: 1, index }, &decisions());
    Write { snapshot: Some(image.snapshot()), ..Write::default() }
}

fn disk_with(writes: impl IntoIterator<Item = Write>) -> MemoryFileSystem {
    let fs = MemoryFileSystem::new();
    let (mut store, _) = open(&fs, 1).unwrap();
    writes.into_iter().for_each(|write| store.persist(write).unwrap());
    fs
}

fn terms(fs: &MemoryFileSystem) -> Vec<u64> {
    open(fs, 1).unwrap().1.entries.iter().map(|entry| entry.position.term).collect()
}

fn kept_a_corrupted_file(fs: &MemoryFileSystem) -> bool {
    fs.files().iter().any(|(name, _)| name == CORRUPTED_LOG)
}

#[test]
fn a_later_entry_replaces_the_tail_that_it_conflicts_with() {
    let fs = disk_with([append(1, 1), append(1, 2), append(1, 3), append(2, 2)]);
    assert_eq!(terms(&fs), [1, 2]);
}

#[test]
fn an_intact_write_that_does_not_continue_the_log_is_refused() {
    for index in [0, 5, 8] {
        let fs = disk_with([snapshot(5), append(1, 6), append(1, index)]);
        assert!(matches!(open(&fs, 1), Err(OpenError::Refused(_))), "index {index}");
    }
}

#[test]
fn writes_taken_together_leave_what_they_would_one_by_one() {
    let later = [append(1, 3), append(1, 4), append(2, 2), append(2, 3)];
    let together = later.into_iter().reduce(Write::followed_by).unwrap();
    assert_eq!(terms(&disk_with([append(1, 1), append(1, 2), together])), [1, 2, 2]);
}

#[test]
fn power_loss_at_any_step_keeps_every_acknowledged_write_and_is_not_taken_for_corrupt() {
    for (steps, seed) in (0..30).flat_map(|steps| (0..8).map(move |seed| (steps, seed))) {
        let fs = disk_with([append(1, 1)]);
        fs.die_after(steps);
        let mut acknowledged = 1;
        if let Ok((mut store, _)) = open(&fs, 1) {
            while store.persist(append(1, acknowledged + 1)).is_ok() {
                acknowledged += 1;
            }
        }
        fs.power_loss(seed);
        assert!(terms(&fs).len() as u64 >= acknowledged);
        assert!(!kept_a_corrupted_file(&fs));
    }
}

#[test]
fn corrupt_leaves_an_older_log_and_the_evidence() {
    let fs = disk_with([append(1, 1), append(2, 2), append(3, 3)]);
    fs.flip_bit(LOG, 8 * (4 * BLOCK_BYTES as u64 + 100));
    assert_eq!(terms(&fs), [1]);
    assert!(kept_a_corrupted_file(&fs));
}

#[test]
fn an_unreadable_sector_leaves_an_older_log_and_the_evidence() {
    let fs = disk_with([append(1, 1), append(2, 2), append(3, 3)]);
    fs.spoil_block(LOG, 4 * BLOCK_BYTES as u64);
    assert_eq!(terms(&fs), [1]);
    assert!(kept_a_corrupted_file(&fs));
}

#[test]
fn a_log_that_is_deleted_while_it_is_open_is_restored_by_the_next_write() {
    let fs = disk_with([append(1, 1)]);
    let (mut store, _) = open(&fs, 1).unwrap();
    fs.remove(LOG).and_then(|()| fs.sync_folder()).unwrap();
    store.persist(append(2, 2)).unwrap();
    fs.power_loss(0);
    assert_eq!(terms(&fs), [1, 2]);
}

#[test]
fn a_full_disk_takes_appends_snapshots_and_restarts_without_end() {
    let fs = disk_with([]);
    fs.set_capacity(Some(0));

    for restart in 0..5 {
        let (mut store, stored) = open(&fs, 1).unwrap();
        assert_eq!(stored.entries.len(), if restart == 0 { 0 } else { 20 });
        for _ in 0..3 {
            store.persist(snapshot(0)).unwrap();
            (1..=20).for_each(|index| store.persist(append(1, index)).unwrap());
        }
    }
}

#[test]
fn a_log_that_outgrows_its_file_on_a_full_disk_waits_for_space() {
    thread_local!(static DISK: MemoryFileSystem = MemoryFileSystem::new());
    let fs = DISK.with(Clone::clone);
    let make_room = || DISK.with(|fs| fs.set_capacity(None));
    let owner = Owner { cluster: "c".into(), node: NodeId::new(1) };
    let (mut store, _) =
        Store::open_with(Arc::new(fs.clone()), &owner, 1 << 20, Some(make_room)).unwrap();
    let capacity = fs.used_bytes();
    fs.set_capacity(Some(capacity));

    (1..=100).for_each(|index| store.persist(append(1, index)).unwrap());
    assert!(fs.used_bytes() <= capacity);
    (101..=400).for_each(|index| store.persist(append(1, index)).unwrap());

    drop(store);
    assert_eq!(terms(&fs).len(), 400);
    assert!(fs.used_bytes() > capacity);
}

fn grow_on_a_full_disk(percent_of_store: usize) {
    let (fs, mut image) = (MemoryFileSystem::new(), MetadataImage::default());
    let (mut store, _) = open(&fs, 1).unwrap();
    fs.set_capacity(Some(fs.used_bytes()));
    let name = "7".repeat(fs.used_bytes() as usize * percent_of_store / 100);
    let topic = Record::Topic { id: TopicId::new(1), name, settings: Box::default() };
    let decisions = Decisions { records: vec![topic], ..Decisions::default() };
    image.apply(Position { term: 1, index: 1 }, &decisions.encode(FeatureLevel::OLDEST));

    let write = Write { snapshot: Some(image.snapshot()), ..Write::default() };
    store.persist(write).expect("the store has no space left to give up");
}

#[test]
fn a_full_disk_takes_metadata_that_grows() {
    grow_on_a_full_disk(50);
}

#[test]
fn a_crash_and_a_power_loss_amid_snapshots_bring_back_no_older_log() {
    let last_index = |it: &Stored| it.snapshot.position.index + it.entries.len() as u64;
    for (first, second, seed) in (0..2500).map(|it| (it % 50, it / 50, it)) {
        let (fs, mut acknowledged) = (disk_with([]), 0);
        for steps in [first, second] {
            fs.crash();
            fs.die_after(steps);
            let Ok((mut store, stored)) = open(&fs, 1) else { continue };
            let mut next = last_index(&stored) + 1;
            let write = |index| if index % 2 == 0 { snapshot(index) } else { append(1, index) };
            while store.persist(write(next)).is_ok() {
                (acknowledged, next) = (next, next + 1);
            }
        }
        fs.power_loss(seed);
        assert!(last_index(&open(&fs, 1).unwrap().1) >= acknowledged, "seed {seed}");
        assert!(!kept_a_corrupted_file(&fs), "seed {seed}");
    }
}

#[test]
fn another_nodes_disk_is_refused_untouched() {
    let fs = disk_with([append(1, 1)]);
    let before = fs.read(LOG).unwrap();
    assert!(matches!(open(&fs, 2), Err(OpenError::Refused(why)) if why.contains("node 1")));
    assert_eq!(fs.read(LOG).unwrap(), before);
}

fn assert_refused_untouched(fs: &MemoryFileSystem, expected: &str) {
    let contents = || Vec::from_iter(fs.list().unwrap().iter().map(|it| fs.read(it).unwrap()));
    let before = contents();
    let Err(OpenError::Refused(why)) = open(fs, 1) else { panic!("it was not refused") };
    assert!(why.contains(expected) && why.contains("intact"), "{why}");
    assert!(contents() == before);
}

#[test]
fn an_entry_or_snapshot_of_a_later_feature_level_is_refused_untouched() {
    let later = FeatureLevel::new(FeatureLevel::NEWEST.get() + 1);
    let (mut entry, mut snapshot) = (append(1, 2), snapshot(2));
    entry.entries[0].data = Decisions::default().encode(later);
    snapshot.snapshot.as_mut().unwrap().data = Decisions::default().encode(later);
    for write in [entry, snapshot] {
        let fs = disk_with([append(1, 1), write]);
        assert_refused_untouched(&fs, &format!("feature level {later}"));
    }
}

#[test]
fn a_field_that_this_build_does_not_know_is_refused_and_not_dropped() {
    struct Later {
        records: Vec<u8>,
        notes: Vec<u8>,
        event_log: Vec<u8>,
        tides: u8,
    }
    hawser_format::schema! {
        struct Later { 0 records: Vec<u8>, 1 notes: Vec<u8>, 2 event_log: Vec<u8>, 99 tides: u8 }
    }
    let later = Later { records: vec![], notes: vec![], event_log: vec![], tides: 1 };
    let mut write = append(1, 1);
    write.entries[0].data = hawser_format::encode(&later, FeatureLevel::NEWEST);
    assert_refused_untouched(&disk_with([write]), "Decisions with field 99");
}

#[test]
fn a_log_from_before_there_were_feature_levels_is_refused_untouched() {
    // Its label: the checksum, the length, format 1, the cluster "c" and node 1.
    let label = [4, 0, 0, 0, 1, 1, b'c', 1];
    let frame = [&crc_fast::crc32_iscsi(&label).to_le_bytes()[..], &label].concat();
    let fs = MemoryFileSystem::new();
    write_file(&fs, LOG, &frame).unwrap();
    assert_refused_untouched(&fs, "hawser migrate");
}

#[test]
fn the_stored_formats_have_not_changed() {
    hawser_golden::check::<(Label, Write)>("log-frames");
    hawser_golden::check::<Decisions>("log-entry");
    hawser_golden::check::<ImageSnapshot>("snapshot");

    let mut write = append(1, 1);
    write.entries[0].data = Bytes::new();
    let file = disk_with([write]).read(LOG).unwrap();
    hawser_golden::check_bytes("log-file", &file[..4 * BLOCK_BYTES]);
}

#[test]
fn a_brokers_disk_is_refused() {
    let (fs, node) = (MemoryFileSystem::new(), NodeId::new(1));
    let (owner, id) = (Owner { cluster: "c".into(), node }, hawser_model::DiskId::new(1));
    let options = hawser_storage::Options::tiny();
    hawser_storage::Disk::open(Arc::new(fs.clone()), &owner, id, options, Default::default())
        .unwrap();
    assert!(matches!(open(&fs, 1), Err(OpenError::Refused(why)) if why.contains("broker")));
}
