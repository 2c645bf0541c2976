//! Logs with more keys than a pass holds in memory.

use super::*;

/// Each of 200 keys three times, in no order. Also the last record of each.
fn many_keys() -> (Vec<String>, Vec<String>) {
    let key = |number: u64| number * number % 601 % 200;
    let text = |number| format!("{}={number}", key(number));
    let is_last = |&number: &u64| (number + 1..600).all(|later| key(later) != key(number));
    ((0..600).map(text).collect(), (0..600).filter(is_last).map(text).collect())
}

#[test]
fn more_keys_than_fit_in_memory_take_one_pass_wherever_the_dirty_range_begins() {
    for clean in [0, 5, 300, 590] {
        let (log, latest) = many_keys();
        let (mut rig, end) = holding(&log);
        assert!(latest.len() > 8 * rig.options.compaction_keys);

        for dirty in [0..clean, clean..end] {
            let before = compact(&mut rig, order(dirty.clone(), 0)).unwrap().before;
            assert_eq!(before.get(), dirty.end);
        }

        assert_eq!(contents(&mut rig, end), latest);
        rig.checkpoint();
        assert!(rig.bytes_in(".segment") < 200 * latest.len() as u64, "old files are left");
    }
}

#[test]
fn damage_to_the_spilled_keys_or_a_power_loss_costs_the_pass_and_no_record() {
    let mut abandoned = 0;
    for turns in (1..120).step_by(3) {
        let (log, latest) = many_keys();
        let (mut rig, end) = holding(&log);
        rig.checkpoint();
        let old = rig.files(".segment");
        rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..end, 0) });
        (0..turns).for_each(|_| _ = rig.work(WorkQueue::Maintenance));
        let new = Vec::from_iter(rig.files(".segment").into_iter().filter(|it| !old.contains(it)));
        // Only the spill is made of whole entries, whose last bytes are an offset's highest.
        let is_spill =
            |name: &&String| rig.contents(name).chunks(24).all(|it| it.ends_with(&[0; 6]));
        let Some(spill) = new.iter().find(is_spill) else { continue };
        if turns % 2 == 0 {
            rig.overwrite(spill, 16, &[0xff, 0xff]);
            abandoned += u32::from(outcome(&mut rig).is_none());
            rig.checkpoint();
        } else {
            rig.restart();
            rig.checkpoint();
        }
        assert!(!rig.files(".segment").contains(spill), "the spill is left");

        assert!(compact(&mut rig, order(0..end, 0)).is_some());
        assert_eq!(contents(&mut rig, end), latest);
    }
    assert!(abandoned > 5);
}

#[test]
fn on_a_full_disk_more_keys_than_fit_in_memory_take_more_passes_and_no_scratch_file() {
    let (mut rig, log) = on_a_full_disk_with(100, &keys("a", 3000, 1500), 200, 0);
    assert!(rig.is_full());

    let mut clean = compact(&mut rig, order(0..3000, 0)).unwrap().before.get();
    assert_eq!(clean, 100);
    while clean < 3000 {
        clean = compact(&mut rig, order(clean..3000, 0)).unwrap().before.get();
    }

    assert_eq!(contents(&mut rig, 3000), log[1500..]);
}
