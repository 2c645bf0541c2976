//! A store that fails or is wrong causes failures, and never a wrong answer or a loss.

use hawser_model::metadata::TopicFolder;
use hawser_model::{MetadataLogId, Offset, TopicId};
use hawser_tiering::*;

use crate::rig::{FOLDER, Rig, SMALL};

#[test]
fn no_flipped_bit_or_cut_in_any_object_is_served() {
    let mut rig = Rig::new(1, SMALL).with_objects(5, 5);
    rig.store.objects.retain(|key, _| !key.ends_with(".head"));
    for (key, intact) in rig.store.objects.clone() {
        for position in 0..intact.len() {
            let mut flipped = intact.to_vec();
            flipped[position] ^= 1 << (position % 8);
            for damaged in [flipped.into(), intact.slice(..position)] {
                rig.store.objects.insert(key.clone(), damaged);
                rig.restart();
                assert!(matches!(rig.replay(), Err(Failure::Corrupt(it)) if it.contains(&key)));
            }
        }
        rig.store.objects.insert(key, intact);
        rig.replay().expect("a failure is not remembered");
    }
}

#[test]
fn a_write_that_the_store_drops_cuts_or_changes_fails_and_is_never_discovered() {
    let mut rig = Rig::new(2, SMALL).with_objects(2, 5);
    let faults: [fn(&mut Vec<u8>); 3] =
        [Vec::clear, |it| _ = it.pop(), |it| *it.last_mut().unwrap() ^= 1];
    for fault in faults {
        let write = Command::Write(rig.draft(5).into());
        let outcome = rig.tiering.complete(write, |request| {
            let Request::Put { key, parts } = request else { return rig.store.apply(request) };
            let mut bytes = parts.concat();
            fault(&mut bytes);
            rig.store.objects.extend((!bytes.is_empty()).then(|| (key.clone(), bytes.into())));
            Ok(Response::Done)
        });
        assert!(matches!(outcome, Err(Failure::Corrupt(_))), "{outcome:?}");
        assert_eq!(rig.discover(), rig.uploaded.as_slice());
    }
}

#[test]
fn a_write_that_lands_late_replaces_nothing_and_is_deleted_only_once_its_offsets_expire() {
    let mut rig = Rig::new(3, SMALL).with_objects(2, 5);
    let (write, mut late) = (rig.draft(5), None);
    let outcome = rig.tiering.complete(Command::Write(write.clone().into()), |request| {
        let Request::Put { key, .. } = request else { return rig.store.apply(request) };
        late = Some(key.clone());
        Err(StoreError::Failed("timed out".into()))
    });
    assert_eq!(outcome, Err(Failure::Unavailable("timed out".into())));
    rig.commit(write);
    let (late, end) = (late.unwrap(), rig.end());
    assert_eq!(rig.store.objects.insert(late.clone(), "half".into()), None);

    for (start, is_kept) in [(Offset::new(end.get() - 1), true), (end, false)] {
        rig.start = start;
        rig.upload(1);
        rig.sweep();
        assert_eq!(rig.store.objects.contains_key(&late), is_kept);
        rig.replay().unwrap();
    }
}

#[test]
fn a_deletion_that_half_succeeds_is_finished_by_the_next_and_uploads_go_on_from_nothing() {
    let mut rig = Rig::new(4, SMALL).with_objects(2500, 1);
    rig.start = rig.end();
    rig.upload(0);
    let outcome = rig.tiering.complete(Command::Sweep { manifest: rig.manifest() }, |request| {
        let Request::Delete { keys } = request else { return rig.store.apply(request) };
        rig.store.apply(&Request::Delete { keys: keys.iter().step_by(2).cloned().collect() })?;
        Err(StoreError::Failed("slow down".into()))
    });
    assert!(outcome.is_err());
    rig.sweep();
    let key = object_key(rig.manifest());
    assert_eq!(Vec::from_iter(rig.store.objects.keys()), [&key, &format!("{key}.head")]);
    rig.restart();
    rig.upload(3);
    rig.replay().unwrap();
}

#[test]
fn a_purge_spares_other_clusters_topics_generations_and_strangers_keys() {
    let mut rig = Rig::new(5, SMALL);
    let others = [
        TopicFolder { generation: 1, ..FOLDER },
        TopicFolder { topic: TopicId::new(70), ..FOLDER },
        TopicFolder { cluster: MetadataLogId::new(0xabd), ..FOLDER },
    ];
    for folder in others {
        (rig.folder, rig.uploaded) = (folder, None);
        rig.upload(2);
    }
    rig.store.objects.insert("0000000000000abc/7-0/1/notes.txt".into(), "mine".into());
    let spared = rig.store.objects.clone();
    (rig.folder, rig.uploaded) = (FOLDER, None);
    let mut rig = rig.with_objects(1500, 1);

    assert_eq!(rig.run(Command::Purge { folder: FOLDER }), Ok(Reply::Done));

    assert_eq!(rig.store.objects, spared);
    assert_eq!(rig.replay(), Err(Failure::NoManifest));
    let Ok(Reply::Topics(topics)) = rig.run(Command::Topics) else { panic!() };
    let topics = Vec::from_iter(topics.into_iter().map(|it| (it.folder, it.topic)));
    assert_eq!(topics, others.map(|folder| (folder, rig.draft(0).topic)));
}

#[test]
fn verifying_finds_damage_that_the_cache_would_hide() {
    let mut rig = Rig::new(6, SMALL).with_objects(1, 5);
    rig.replay().unwrap();
    let verify = Command::Verify { manifest: rig.manifest(), at: rig.start };
    assert!(matches!(rig.run(verify.clone()), Ok(Reply::Verified { damage: None, .. })));
    rig.store.objects.values_mut().for_each(|it| it.truncate(it.len() - 1));
    assert!(matches!(rig.run(verify), Ok(Reply::Verified { damage: Some(_), .. })));
}

#[test]
fn nothing_is_uploaded_to_a_store_that_lacks_the_history_until_that_has_expired() {
    let mut rig = Rig::new(7, SMALL);
    rig.upload(5);
    rig.store.objects.clear();
    let write = Command::Write(rig.draft(5).into());
    assert_eq!(rig.run(write), Err(Failure::NoManifest));
    assert!(rig.store.objects.is_empty());

    rig.start = rig.end();
    rig.upload(5);
    rig.replay().unwrap();
}

#[test]
fn the_loss_of_any_object_takes_only_its_own_records() {
    for lost in 0..11 {
        let mut rig = Rig::new(8, SMALL);
        let objects = [(); 11].map(|()| {
            let start = rig.end();
            rig.upload(3);
            (start..rig.end(), object_key(rig.manifest()))
        });
        rig.store.objects.remove(&objects[lost].1);
        rig.restart();

        rig.start = Offset::new(1);
        rig.upload(3);
        for (number, (range, _)) in objects.into_iter().enumerate() {
            assert_eq!(rig.read(range.start + 1..range.end, 1000).is_err(), number == lost);
        }
    }
}

#[test]
fn a_write_fails_if_the_store_is_swapped_for_an_empty_one_before_its_put() {
    let (mut rig, mut bare) = (Rig::new(9, SMALL).with_objects(1, 3), MemoryStore::default());
    let write = Command::Write(rig.draft(3).into());
    let outcome = rig.tiering.complete(write, |request| {
        let is_swapped = matches!(request, Request::Put { .. }) || !bare.objects.is_empty();
        if is_swapped { bare.apply(request) } else { rig.store.apply(request) }
    });
    assert_eq!(outcome, Err(Failure::NoManifest));
}

#[test]
fn both_histories_are_found_after_a_cluster_went_back_whichever_is_longer_or_starts_later() {
    for (abandoned, new, deletes) in
        [(1, 1, false), (1, 5, false), (5, 1, false), (2, 9, true), (9, 1, true)]
    {
        let mut rig = Rig::new(10, SMALL).with_objects(4, 3);
        let image = rig.uploaded.clone();
        rig = rig.with_objects(abandoned, 3);
        if deletes {
            rig.start = rig.end();
            rig.upload(0);
        }
        let first = rig.manifest();
        (rig.uploaded, rig.start) = (image, Offset::ZERO);
        rig = rig.with_objects(new, 3);
        assert_eq!(rig.histories(), [first.max(rig.manifest()), first.min(rig.manifest())]);
    }
}

#[test]
fn a_deposed_leaders_upload_of_the_same_records_is_no_second_history() {
    let mut rig = Rig::new(11, SMALL).with_objects(2, 3);
    let write = rig.draft(6);
    let mut shorter = write.clone();
    let object = shorter.object.as_mut().unwrap();
    object.range.end = object.chunks[0].batches.split_off(3)[0].header.base;
    for attempt in [shorter, write.clone(), rig.draft(0)] {
        rig.run(Command::Write(attempt.into())).unwrap();
        rig.restart();
    }
    rig.commit(write);
    rig.upload(3);
    assert_eq!(rig.histories(), [rig.manifest()]);
}
