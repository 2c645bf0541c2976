//! A real folder, with a thread for each work queue.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use hawser_model::{DiskId, Instant, Now, Offset};
use hawser_storage::fs::{
    Access, AlignedBuffer, Fault, FaultyFileSystem, FileSystem, RealFileSystem,
};
use hawser_storage::{Change, Command, Completion, Disk, OpenError, Options, Priority, WorkQueue};
use hawser_storage::{Inspection, ReadId, Ticket, check_owner};

use crate::rig::{REPLICA, batches, offsets, owner, partition, witness};

struct Running<'a> {
    disk: &'a Disk,
    heard: Receiver<Completion>,
}

/// Runs the work queues for as long as the story lasts.
fn run(fs: impl FileSystem + 'static, story: impl FnOnce(&Running)) {
    run_with(Options::tiny(), fs, story);
}

fn run_with(options: Options, fs: impl FileSystem + 'static, story: impl FnOnce(&Running)) {
    let began = std::time::Instant::now();
    let now = || Now { instant: Instant::new(0) + began.elapsed(), ..Now::default() };
    let (disk, _) = Disk::open(Arc::new(fs), &owner(), DiskId::new(1), options, now()).unwrap();
    let (tell, heard) = channel();
    std::thread::scope(|scope| {
        for work_queue in WorkQueue::ALL {
            let (disk, tell, mut out) = (&disk, tell.clone(), Vec::new());
            scope.spawn(move || {
                while disk.work(work_queue, now(), &mut out) || disk.wait(work_queue, now()) {
                    out.drain(..).for_each(|completion| _ = tell.send(completion));
                }
            });
        }
        story(&Running { disk: &disk, heard });
    });
}

impl Running<'_> {
    fn write(&self, ticket: u64, change: Change) {
        self.disk.submit(Command::Write {
            ticket: Ticket(ticket),
            witness: witness(),
            changes: vec![change],
        });
    }

    fn wait_for(&self, is_wanted: impl Fn(&Completion) -> bool) -> Completion {
        let next = || Some(self.heard.recv_timeout(Duration::from_secs(60)).unwrap());
        std::iter::from_fn(next).find(is_wanted).unwrap()
    }

    fn assert_holds(&self, end: u64) {
        for priority in [Priority::Client, Priority::Bulk] {
            let (mut range, mut all) = (offsets(0..end), Vec::new());
            while !range.is_empty() {
                self.disk.submit(Command::Read {
                    id: ReadId(1),
                    replica_id: REPLICA,
                    range: range.clone(),
                    max_bytes: u32::MAX,
                    priority,
                });
                let answer = self.wait_for(|it| matches!(it, Completion::Read { .. }));
                let Completion::Read { result: Ok(chunk), .. } = answer else {
                    panic!("{answer:?}")
                };
                range.start = chunk.range.end;
                all.extend(chunk.batches);
            }
            assert!(all == batches(0..end));
        }
    }

    fn wait_until_durable(&self, last: u64) {
        self.wait_for(|it| matches!(it, Completion::Durable { ticket, .. } if ticket.0 == last));
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.disk.stop();
    }
}

#[test]
fn a_log_outlives_its_process_beside_files_that_are_not_ours() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join("lost+found")).unwrap();
    fs::write(folder.path().join("notes.txt"), "not ours").unwrap();
    run(RealFileSystem::new(folder.path()), |running| {
        running.write(1, Change::Create { replica_id: REPLICA, partition: partition(REPLICA) });
        for n in 0..2000 {
            let committed = Offset::new(n);
            running.write(
                2 + n,
                Change::Append {
                    replica_id: REPLICA,
                    batches: batches(n..n + 1).into(),
                    committed,
                },
            );
        }
        running.wait_until_durable(2001);
        let second = check_owner(Arc::new(RealFileSystem::new(folder.path())), &owner());
        assert!(matches!(second, Err(OpenError::Refused(_))));
    });

    run(RealFileSystem::new(folder.path()), |running| running.assert_holds(2000));
    assert!(folder.path().join("notes.txt").exists());
}

#[test]
fn a_followers_large_runs_read_back_whole_among_its_small_ones_that_are_cached() {
    let folder = tempfile::tempdir().unwrap();
    let (options, mut end) = (Options { journal_file_bytes: 4 << 20, ..Options::default() }, 0);
    run_with(options.clone(), RealFileSystem::new(folder.path()), |running| {
        running.write(1, Change::Create { replica_id: REPLICA, partition: partition(REPLICA) });
        running.disk.submit(Command::SetCached { replica_id: REPLICA, is_cached: false });
        for (ticket, count) in (2..).zip([1, 1500, 3, 1000, 2001].repeat(4)) {
            let (batches, committed) = (batches(end..end + count), Offset::new(end + count));
            end += count;
            running.write(
                ticket,
                Change::Append { replica_id: REPLICA, batches: batches.into(), committed },
            );
            running.wait_until_durable(ticket);
            running.assert_holds(end);
        }
    });

    run_with(options, RealFileSystem::new(folder.path()), |running| running.assert_holds(end));
}

#[test]
fn a_folder_that_is_moved_away_or_closed_fails_its_disk() {
    let harms: [fn(&Path); 2] = [
        |path| fs::rename(path, path.with_extension("gone")).unwrap(),
        |path| fs::set_permissions(path, fs::Permissions::from_mode(0o500)).unwrap(),
    ];
    for harm in harms {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("disk-0");
        fs::create_dir(&path).unwrap();
        run(RealFileSystem::new(&path), |running| {
            harm(&path);
            running.wait_for(|it| matches!(it, Completion::Failed { .. }));
        });
        let _ = fs::set_permissions(&path, fs::Permissions::from_mode(0o700));
    }
}

/// To a process, a mount is another folder at the same path.
#[test]
fn a_disk_that_is_mounted_over_an_open_one_is_not_touched() {
    let parent = tempfile::tempdir().unwrap();
    let [path, device, hidden] = ["disk-0", "device", "hidden"].map(|it| parent.path().join(it));
    let create = || Change::Create { replica_id: REPLICA, partition: partition(REPLICA) };
    let contents = |folder: &Path| {
        let fs = RealFileSystem::new(folder);
        Vec::from_iter(fs.list().unwrap().into_iter().map(|name| (fs.read(&name).unwrap(), name)))
    };
    [&path, &device].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
    run(RealFileSystem::new(&device), |running| {
        running.write(1, create());
        running.wait_until_durable(1);
    });
    let (before, files) = (contents(&device), RealFileSystem::new(&path));
    let claim = files.lock().unwrap();
    let journal = files.create("00000000.journal", Access::Buffered).unwrap();

    fs::rename(&path, &hidden).unwrap();
    fs::rename(&device, &path).unwrap();

    files.create("a.checkpoint", Access::Buffered).unwrap().write_at(0, b"new").unwrap();
    files.rename("a.checkpoint", "b.checkpoint").unwrap();
    files.remove("b.checkpoint").unwrap();
    assert!(journal.sync().is_err() && files.space().is_err() && files.lock().is_err());
    assert!(contents(&path) == before);
    drop(claim);
    assert!(files.lock().is_ok() && files.space().is_ok());
}

#[test]
fn an_open_journal_file_that_is_deleted_is_restored_before_the_next_write_is_acknowledged() {
    let folder = tempfile::tempdir().unwrap();
    run(RealFileSystem::new(folder.path()), |running| {
        running.write(1, Change::Create { replica_id: REPLICA, partition: partition(REPLICA) });
        running.wait_until_durable(1);
        fs::remove_file(folder.path().join("00000000.journal")).unwrap();
        let (batches, committed) = (batches(0..5), Offset::new(5));
        running
            .write(2, Change::Append { replica_id: REPLICA, batches: batches.into(), committed });
        running.wait_until_durable(2);
    });

    let found = Inspection::of(folder.path()).unwrap().recovered;

    assert!(!found.lossy && found.replicas[0].missing.is_empty());
    assert_eq!(found.replicas[0].committed, Offset::new(5));
}

#[test]
fn a_checkpoint_file_that_has_become_larger_than_any_memory_is_still_read() {
    let folder = tempfile::tempdir().unwrap();
    run(RealFileSystem::new(folder.path()), |_| {});
    let file = fs::File::options().write(true).open(folder.path().join("a.checkpoint")).unwrap();
    file.set_len(1 << 43).unwrap();

    run(RealFileSystem::new(folder.path()), |_| {});
}

#[test]
fn a_hung_disk_still_takes_commands_and_does_them_when_it_wakes() {
    let folder = tempfile::tempdir().unwrap();
    let faulty = FaultyFileSystem::new(Arc::new(RealFileSystem::new(folder.path())));
    run(faulty.clone(), |running| {
        faulty.inject(Fault::Hang).unwrap();
        for ticket in 1..=1000 {
            running.write(
                ticket,
                Change::Create { replica_id: REPLICA, partition: partition(REPLICA) },
            );
        }
        assert!(!running.heard.try_iter().any(|it| matches!(it, Completion::Durable { .. })));
        faulty.inject(Fault::Heal).unwrap();
        running.wait_until_durable(1000);
    });
}

#[test]
fn a_direct_read_of_a_file_that_is_growing_does_not_fail() {
    let folder = tempfile::tempdir().unwrap();
    let fs = RealFileSystem::new(folder.path());
    let writer = fs.create("growing", Access::Buffered).unwrap();
    let reader = fs.open("growing", Access::Direct).unwrap();
    std::thread::scope(|scope| {
        // Each read waits for the appends to be written back, so it is the reads that are counted.
        let reads = scope.spawn(|| {
            let mut buffer = AlignedBuffer::default();
            (0..5000).try_for_each(|_| reader.read_at(0, buffer.get(1 << 20)).map(drop))
        });
        for end in (0..).take_while(|_| !reads.is_finished()) {
            writer.write_at(end % 200_000, b"x").unwrap();
            if end % 200_000 == 199_999 {
                writer.resize(0).unwrap();
            }
        }
        reads.join().unwrap().unwrap();
    });
}
