//! What is lost, late or unfinished is told apart, and costs only its own records.

use hawser_model::metadata::ManifestName;
use hawser_model::{Nonce, Offset};
use hawser_tiering::*;

use crate::rig::{FOLDER, Rig, SMALL};

fn lose(rig: &mut Rig, name: ManifestName) {
    rig.store.objects.retain(|key, _| !key.starts_with(&object_key(name)));
    rig.restart();
}

fn unreadable(rig: &mut Rig) -> Vec<ManifestName> {
    let reply = rig.run(Command::Histories { folder: FOLDER, partition: 1 });
    let Ok(Reply::Histories { unreadable, .. }) = reply else { panic!("{reply:?}") };
    unreadable
}

#[test]
fn uploads_that_are_lost_with_their_spare_heads_take_only_their_own_records_until_they_are_put_back()
 {
    for lost in (1..11).flat_map(|first| [first..first + 1, first..11.min(first + 2)]) {
        let mut rig = Rig::new(12, SMALL);
        let objects = [(); 11].map(|()| {
            let start = rig.end();
            rig.upload(3);
            (start..rig.end(), rig.manifest())
        });
        let intact = rig.store.objects.clone();
        objects[lost.clone()].iter().for_each(|it| lose(&mut rig, it.1));

        for _ in 0..5 {
            for (number, (range, _)) in objects.iter().enumerate() {
                assert_eq!(
                    rig.read(range.clone(), 1000).is_err(),
                    lost.contains(&number),
                    "{lost:?}"
                );
            }
            let (manifest, (last, name)) = (rig.manifest(), objects[lost.end - 1].clone());
            let verdict = rig.run(Command::Verify { manifest, at: last.start });
            assert!(
                matches!(verdict, Ok(Reply::Verified { damage: Some(it), .. }) if it.contains(&object_key(name)))
            );
            let at = objects[lost.start].0.start;
            let loss = rig.run(Command::Loss { manifest, at });
            assert!(matches!(loss, Ok(Reply::Loss(Some(it))) if it.offsets == (at..last.end)));
            let write = Write { lost_base: rig.uploaded.clone(), ..rig.draft(3) };
            rig.commit(write);
        }
        assert_eq!(rig.histories(), [rig.manifest()]);
        let bytes = rig.batches.iter().map(|it| it.size() as u64).sum();
        assert_eq!(rig.uploaded.as_ref().map(|it| it.bytes), Some(bytes));
        rig.store.objects.extend(intact);
        rig.replay().unwrap();
    }
}

#[test]
fn another_history_never_stands_in_for_a_lost_upload() {
    let mut rig = Rig::new(13, SMALL).with_objects(2, 3);
    let (abandoned, from) = (rig.draft(2), rig.end());
    rig.run(Command::Write(abandoned.into())).unwrap();
    rig.store.objects.insert(fork_mark(FOLDER.cluster), Default::default());
    rig.restart();
    rig.upload(9);
    let lost = rig.manifest();
    rig.upload(3);
    lose(&mut rig, lost);
    for manifest in [lost, rig.manifest()] {
        assert!(
            rig.run(Command::Read { manifest, range: from..lost.end, max_bytes: 1000 }).is_err()
        );
    }
}

#[test]
fn a_crash_amid_an_upload_leaves_nothing_that_looks_like_damage() {
    let mut rig = Rig::new(14, SMALL).with_objects(2, 3);
    let write = Command::Write(rig.draft(3).into());
    let outcome = rig.tiering.complete(write, |request| match request {
        Request::Put { key, .. } if !key.ends_with(".head") => {
            rig.store.objects.insert(format!("{key}#1"), "half".into());
            Err(StoreError::Failed("it died".into()))
        }
        _ => rig.store.apply(request),
    });
    assert!(outcome.is_err());
    assert_eq!((rig.histories(), unreadable(&mut rig)), (vec![rig.manifest()], vec![]));
}

#[test]
fn damage_to_a_manifest_without_records_does_not_undo_its_deletion() {
    let mut rig = Rig::new(15, SMALL).with_objects(1, 9);
    rig.start = Offset::new(5);
    rig.upload(0);
    let (last, key) = (rig.manifest(), object_key(rig.manifest()));
    rig.store.objects.insert(key.clone(), "damaged".into());
    rig.restart();
    assert_eq!((rig.histories(), unreadable(&mut rig)), (vec![last], vec![]));

    rig.store.objects.insert(key + ".head", "damaged".into());
    rig.restart();
    assert_eq!(unreadable(&mut rig), [last]);
}

#[test]
fn a_write_that_lands_after_its_sweep_is_no_second_history() {
    for (before, has_new_leader) in [(0, false), (2, true)] {
        let mut rig = Rig::new(16, SMALL).with_objects(before, 3);
        rig.upload(3);
        let key = object_key(rig.manifest());
        let mut late = rig.store.objects.clone();
        late.retain(|it, _| it.starts_with(&key));
        if has_new_leader {
            rig.restart();
        }
        rig.upload(3);
        rig.start = rig.end();
        rig.upload(0);
        rig.sweep();
        rig.store.objects.extend(late);
        assert_eq!(rig.histories(), [rig.manifest()]);
    }
}

#[test]
fn a_missing_object_counts_as_swept_only_as_far_as_a_later_manifest_starts() {
    let rig = Rig::new(17, SMALL).with_objects(1, 3);
    let first = rig.manifest();
    let mut rig = rig.with_objects(3, 3);
    let swept = Command::Swept { manifest: rig.manifest(), start: Offset::ZERO };
    lose(&mut rig, first);
    assert_eq!(rig.run(swept.clone()), Ok(Reply::Swept(Offset::ZERO)));

    rig.start = rig.end();
    rig.upload(0);
    assert_eq!(rig.run(swept), Ok(Reply::Swept(first.end)));
}

/// The next writes are those of a copy of the cluster.
fn become_copy(rig: &mut Rig) {
    let boot = Nonce::new(77);
    rig.tiering = Tiering::new(rig.limits, boot);
    rig.store.objects.insert(copy_mark(FOLDER.cluster, boot, boot), Default::default());
}

#[test]
fn a_deletion_in_a_copy_of_the_cluster_is_a_second_history() {
    let mut rig = Rig::new(18, SMALL).with_objects(2, 3);
    let original = rig.manifest();
    become_copy(&mut rig);
    rig.start = rig.end();
    for batches in [0, 3] {
        rig.upload(batches);
        assert_eq!(rig.histories(), [rig.manifest(), original]);
    }

    // It has been told that it is alone.
    rig.restart();
    rig.upload(3);
    assert_eq!(rig.histories(), [rig.manifest()]);
}

#[test]
fn a_missing_object_does_not_count_as_swept_by_a_copy_of_the_cluster() {
    let rig = Rig::new(19, SMALL).with_objects(1, 3);
    let first = rig.manifest();
    let mut rig = rig.with_objects(1, 3);
    let swept = Command::Swept { manifest: rig.manifest(), start: Offset::ZERO };
    become_copy(&mut rig);
    rig.start = rig.end();
    rig.upload(0);
    lose(&mut rig, first);
    assert_eq!(rig.run(swept), Ok(Reply::Swept(Offset::ZERO)));
}

#[test]
fn long_after_a_fork_a_lost_upload_takes_only_its_own_records() {
    let mut rig = Rig::new(20, SMALL);
    rig.store.objects.insert(fork_mark(FOLDER.cluster), Default::default());
    let names = [(); 5].map(|()| {
        rig.upload(3);
        rig.manifest()
    });
    lose(&mut rig, names[2]);
    rig.read(Offset::ZERO..names[1].end, 1000).unwrap();
}

#[test]
fn a_spare_head_that_an_earlier_release_put_beside_an_unfinished_upload_is_no_damage() {
    let mut rig = Rig::new(21, SMALL).with_objects(2, 3);
    let last = rig.manifest();
    rig.upload(3);
    let key = object_key(rig.manifest());
    rig.store.objects.remove(&key);
    rig.store.objects.insert(key + "#1", "half".into());
    rig.restart();
    assert_eq!((rig.histories(), unreadable(&mut rig)), (vec![last], vec![]));
}

#[test]
fn objects_that_were_deleted_while_they_were_missing_make_no_others_expire() {
    let mut rig = Rig::new(21, SMALL).with_objects(1, 3);
    let missing = [(); 8].map(|()| {
        rig.upload(3);
        rig.manifest()
    });
    let intact = rig.store.objects.clone();
    missing.iter().for_each(|&it| lose(&mut rig, it));
    rig.start = missing[5].end;
    let write = Write { lost_base: rig.uploaded.clone(), ..rig.draft(0) };
    rig.commit(write);
    rig.store.objects.extend(intact);
    rig.upload(3);

    let list = Command::List { manifest: rig.manifest(), from: rig.start, most: 1 };
    let Ok(Reply::Listed(listed)) = rig.run(list) else { panic!() };
    let later = rig.batches_in(listed[0].end..rig.end()).iter().map(|it| it.size() as u64);
    assert_eq!(rig.uploaded.as_ref().unwrap().bytes - listed[0].bytes, later.sum::<u64>());
}

#[test]
fn a_lost_manifest_without_records_is_named_with_the_last_object() {
    let mut rig = Rig::new(22, SMALL).with_objects(1, 9);
    rig.start = Offset::new(5);
    rig.upload(0);
    let manifest = rig.manifest();
    lose(&mut rig, manifest);

    let verdict = rig.run(Command::Verify { manifest, at: rig.start });
    let key = object_key(manifest);
    assert!(matches!(verdict, Ok(Reply::Verified { damage: Some(it), .. }) if it.contains(&key)));
}
