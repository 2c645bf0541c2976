//! A disk that never has the bandwidth to sort, so that its catalog keeps growing.

use std::time::Duration;

use hawser_model::{Offset, ReplicaId, Retention};
use hawser_storage::{Change, Command, Options, SavedState};

use crate::rig::{Rig, batch, partition, quiet};

struct Flood {
    rig: Rig,
    replicas: u64,
    end: Offset,
    last_checkpoint: Vec<u8>,
    checkpoint_bytes: u64,
}

impl Flood {
    fn of(replicas: u64, options: Options) -> Self {
        let mut rig = Rig::keeping_in(".journal", options);
        let (segment_age, segment_bytes) = (Duration::from_secs(86_400), u64::MAX);
        let retention = Retention { age: None, bytes: None, segment_age, segment_bytes };
        for replica_id in (0..replicas).map(ReplicaId::new) {
            rig.queue(vec![Change::Create { replica_id, partition: partition(replica_id) }]);
            rig.submit(Command::Retain { replica_id, retention, compaction: None });
        }
        Self { rig, replicas, end: Offset::ZERO, last_checkpoint: Vec::new(), checkpoint_bytes: 0 }
    }

    /// Gives each replica a batch, in a quarter of a tick.
    fn go_on(&mut self) {
        let (at, committed) = (self.end, self.end + 1);
        for replica_id in (0..self.replicas).map(ReplicaId::new) {
            let (batches, state) = (vec![batch(at, &[1 << 40], b"")], SavedState::Full("".into()));
            let append = Change::Append { replica_id, batches: batches.into(), committed };
            self.rig.queue(vec![Change::Save { replica_id, at, state }, append]);
        }
        self.rig.now.instant = self.rig.now.instant + self.rig.options.tick / 4;
        self.rig.run();
        assert!(self.rig.is_all_durable());
        self.rig.heard.clear();
        let checkpoint = self.rig.contents("a.checkpoint");
        if checkpoint != self.last_checkpoint {
            self.checkpoint_bytes += checkpoint.len() as u64;
        }
        (self.end, self.last_checkpoint) = (committed, checkpoint);
    }
}

#[test]
fn growing_checkpoints_keep_to_their_share_of_the_writes_and_recovery_loses_nothing() {
    let (checkpoint_bytes_per_file, segment_bytes) = (48 << 10, 1 << 30);
    let mut flood = Flood::of(100, Options { checkpoint_bytes_per_file, segment_bytes, ..quiet() });

    (0..400).for_each(|_| flood.go_on());

    let files = flood.rig.files(".journal").len() as u64;
    assert!(flood.last_checkpoint.len() as u64 > 3 * checkpoint_bytes_per_file);
    assert!(flood.checkpoint_bytes < (files + 8) * checkpoint_bytes_per_file);
    for rounds in (1..60).step_by(7) {
        (0..rounds).for_each(|_| flood.go_on());
        let recovered = flood.rig.restart();
        assert!(recovered.replicas.iter().all(|it| it.committed == flood.end));
        assert_eq!(flood.rig.read(0..flood.end.get()).unwrap().len() as u64, flood.end.get());
    }
}

#[test]
fn however_large_a_checkpoint_is_the_next_follows_within_eight_files_or_ticks() {
    let mut flood = Flood::of(200, Options { checkpoint_bytes_per_file: 1, ..quiet() });
    let unindexed = |rig: &Rig| rig.files(".journal").len() - rig.files(".index").len();

    let most = (0..60).map(|_| (flood.go_on(), unindexed(&flood.rig)).1).max();
    flood.rig.pass(8 * flood.rig.options.tick);

    assert_eq!((most, unindexed(&flood.rig)), (Some(8), 1));
}
