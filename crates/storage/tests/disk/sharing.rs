//! Several disks on one file system, which their own writes fill up.

use hawser_storage::{Change, WorkQueue};

use crate::freeing::{MIB, NEIGHBOUR, shared_disk, write_both};
use crate::rig::{Rig, batches, until_idle};

const CAPACITY_BYTES: u64 = 32 * MIB;
/// What each write has for each of a disk's two replicas.
const BATCHES: u64 = 100;

/// Each disk, and the number of its writes.
struct Disks([(Rig, u64); 3]);

impl Disks {
    /// Writes to the first `busy` disks as a broker would, until none of them takes any more.
    fn filled_by(busy: usize) -> Self {
        let mut disks = Self(std::array::from_fn(|_| (shared_disk(CAPACITY_BYTES), 0)));
        let write_bytes = 2 * BATCHES * batches(0..1)[0].size() as u64;
        let takes_more = |rig: &Rig| !rig.is_full() && rig.credit() >= write_bytes;
        while disks.0[..busy].iter().any(|(rig, _)| takes_more(rig)) {
            // Between two ticks, a disk knows nothing of what the others have taken.
            for _ in 0..20 {
                for (rig, writes) in disks.0[..busy].iter_mut().filter(|it| takes_more(&it.0)) {
                    write_both(rig, *writes, (BATCHES, BATCHES));
                    *writes += 1;
                }
                until_idle(|queue| disks.work(queue));
            }
            // Long enough for a disk that hovers at full to resume.
            disks.pass_ticks(30);
        }
        assert!(disks.0.iter().map(|it| it.1).sum::<u64>() * write_bytes > CAPACITY_BYTES / 2);
        disks.assert_all(Rig::is_all_durable);
        disks.assert_all(Rig::is_full);
        disks
    }

    /// Gives each disk a turn, with the space that the others have left.
    fn work(&mut self, queue: WorkQueue) -> bool {
        let mut worked = false;
        for place in 0..self.0.len() {
            let used_bytes: u64 = self.0.iter().map(|(rig, _)| rig.memory.used_bytes()).sum();
            let (rig, _) = &mut self.0[place];
            rig.memory.set_capacity(Some(CAPACITY_BYTES - (used_bytes - rig.memory.used_bytes())));
            worked |= rig.work(queue);
        }
        worked
    }

    fn pass_ticks(&mut self, ticks: u32) {
        for _ in 0..ticks {
            for (rig, _) in &mut self.0 {
                rig.now.instant = rig.now.instant + rig.options.tick;
            }
            until_idle(|queue| self.work(queue));
        }
    }

    #[track_caller]
    fn assert_all(&self, holds: impl Fn(&Rig) -> bool) {
        assert_eq!(self.0.each_ref().map(|(rig, _)| holds(rig)), [true; 3]);
    }
}

#[test]
fn a_delete_on_one_disk_frees_all_that_share_its_file_system() {
    for busy in 1..=3 {
        let mut disks = Disks::filled_by(busy);

        disks.0[0].0.queue(vec![Change::Delete { replica_id: NEIGHBOUR }]);
        disks.pass_ticks(50);

        disks.assert_all(|rig| !rig.is_full() && rig.credit() > 0 && rig.is_all_durable());
        for (rig, writes) in &mut disks.0 {
            let all = 0..BATCHES * *writes;
            rig.restart();
            assert_eq!(rig.read(all.clone()), Ok(batches(all)));
        }
    }
}
