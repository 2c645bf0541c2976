//! A busy disk makes its next journal file beforehand, and erases the sealed one afterwards.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::{DiskId, Now, Offset};
use hawser_storage::fs::MemoryFileSystem;
use hawser_storage::{Change, Command, Disk, Options, Ticket, WorkQueue};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::rig::{REPLICA, Rig, batches, owner, partition, quiet, until_idle, witness};

fn queue(rig: &mut Rig, range: Range<u64>) {
    let committed = Offset::new(range.end);
    rig.queue(vec![Change::Append {
        replica_id: REPLICA,
        batches: batches(range).into(),
        committed,
    }]);
}

/// Writes until several files have been sealed, and the next has been made. Returns the log's end.
fn with_draft() -> (Rig, u64) {
    let mut rig = Rig::with(Options { journal_file_bytes: 160 << 10, ..quiet() });
    let last = (0..400).find(|&n| {
        rig.append(n..n + 1);
        rig.now.instant = rig.now.instant + rig.options.tick / 2;
        n > 100 && !rig.files(".next").is_empty()
    });
    (rig, last.expect("no file is made beforehand") + 1)
}

/// Runs only the journal, until it has gone on in a new file. Returns the log's end, and how many
/// operations the last write has waited for.
fn write_until_sealed(rig: &mut Rig, mut end: u64) -> (u64, u64) {
    let open = rig.files(".journal").pop();
    loop {
        let before = rig.memory.operations();
        queue(rig, end..end + 1);
        end += 1;
        while rig.work(WorkQueue::Journal) {}
        if rig.files(".journal").pop() != open {
            assert!(rig.is_all_durable());
            return (end, rig.memory.operations() - before);
        }
    }
}

#[test]
fn a_write_waits_for_less_if_the_next_file_is_ready_and_is_stored_if_that_has_been_deleted() {
    let operations = [None, Some(".next"), Some(".next-outline")].map(|deleted| {
        let (mut rig, end) = with_draft();
        deleted.into_iter().for_each(|kind| rig.remove(&rig.files(kind)[0]));

        let (end, operations) = write_until_sealed(&mut rig, end);

        let found = rig.restart();
        assert!(!found.damaged_end && !found.lossy);
        assert_eq!(rig.read(0..end), Ok(batches(0..end)));
        operations
    });
    // Each file's space, first block and fsync.
    assert!(operations[0] + 6 <= operations[1].min(operations[2]), "{operations:?}");
}

#[test]
fn a_power_loss_at_any_step_of_sealing_loses_nothing_and_leaves_no_draft() {
    let (mut rig, end) = with_draft();
    let image = rig.memory.image();
    let mut has_seen = [false; 2];
    for (operations, seed) in (0..300).flat_map(|it| (0..3).map(move |seed| (it, seed))) {
        rig.memory.restore(&image);
        rig.restart();
        rig.heard.clear();
        rig.memory.die_after(operations);
        let mut acknowledged = end;
        for n in end..end + 30 {
            queue(&mut rig, n..n + 1);
            rig.run();
            acknowledged = if rig.is_all_durable() { n + 1 } else { acknowledged };
        }
        rig.memory.power_loss(seed);
        has_seen[usize::from(rig.files(".next").is_empty())] = true;

        let found = rig.restart();

        let committed = found.replicas[0].committed.get();
        assert!(!found.damaged_end && !found.lossy && committed >= acknowledged);
        assert_eq!(rig.read(0..committed), Ok(batches(0..committed)));
        assert_eq!([".next", ".next-outline"].map(|kind| rig.files(kind).len()), [0, 0]);
    }
    assert_eq!(has_seen, [true; 2]);
}

#[test]
fn a_disk_that_runs_short_of_space_gives_its_draft_back() {
    let (mut rig, _) = with_draft();

    rig.take_all_free_space();
    rig.pass(2 * rig.options.tick);

    assert_eq!([".next", ".next-outline"].map(|kind| rig.files(kind).len()), [0, 0]);
}

#[test]
fn the_rest_of_a_sealed_file_is_erased_before_a_checkpoint_passes_it() {
    let (mut rig, end) = with_draft();
    let sealed = rig.files(".journal").pop().unwrap();
    write_until_sealed(&mut rig, end);
    let written_bytes = |rig: &Rig| rig.contents(&sealed).iter().rposition(|&it| it != 0);
    let (before, checkpoint) = (written_bytes(&rig), rig.contents("a.checkpoint"));

    rig.work(WorkQueue::Maintenance);

    // At least its end mark has gone.
    assert!(written_bytes(&rig) < before && rig.contents("a.checkpoint") == checkpoint);
}

#[test]
fn disks_that_are_opened_together_seal_at_different_times_but_none_is_late() {
    let (mut random, options) = (SmallRng::seed_from_u64(1), Options::default());
    let sealed_after = BTreeSet::from_iter((0..24).map(|_| {
        let (fs, mut now) = (MemoryFileSystem::new(), Now::default());
        let id = DiskId::new(random.random());
        let (disk, _) =
            Disk::open(Arc::new(fs.clone()), &owner(), id, options.clone(), now).unwrap();
        let changes = vec![Change::Create { replica_id: REPLICA, partition: partition(REPLICA) }];
        disk.submit(Command::Write { ticket: Ticket(1), witness: witness(), changes });
        (0..=30).find(|_| {
            until_idle(|queue| disk.work(queue, now, &mut Vec::new()));
            now.instant = now.instant + Duration::from_secs(1);
            fs.files().iter().any(|it| it.0 == "00000001.journal")
        })
    }));
    assert!(sealed_after.len() >= 6 && sealed_after.first() >= Some(&Some(23)), "{sealed_after:?}");
}
