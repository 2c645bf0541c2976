//! What the state machine does itself, a write waits for. What a job does, it need not.

use std::cell::Cell;
use std::sync::Arc;

use hawser_model::metadata::{Position, Witness};
use hawser_model::{
    DiskId, LeaderEpoch, MetadataLogId, NodeId, Offset, PartitionId, ReplicaId, Timestamp, TopicId,
};
use hawser_protocol::batch::Builder;

use super::*;
use crate::fs::{BadSectorFileSystem, MemoryFileSystem};
use crate::recovery::{self, Opened};
use crate::{Options, Owner, Ticket};

thread_local!(static SURVEYS: Cell<u32> = const { Cell::new(0) });

pub fn note_survey() {
    SURVEYS.set(SURVEYS.get() + 1);
}

/// Writes a batch in each tick, while files are sealed, sorted and freed. Returns how many surveys the state machine
/// made, and how many its jobs did, once there were ten batches.
fn surveys(checkpoint_bytes_per_file: u64) -> (u32, u32) {
    let options = Options { checkpoint_bytes_per_file, ..Options::tiny() };
    let fs = BadSectorFileSystem::over(Arc::new(MemoryFileSystem::new()));
    let (owner, mut now) = (Owner { cluster: "test".into(), node: NodeId::new(1) }, Now::default());
    let Opened { files, mut machine, .. } =
        recovery::open(fs, &owner, DiskId::new(1), &options, now).unwrap();
    let (replica_id, position) = (ReplicaId::new(1), Position::default());
    let partition = PartitionId { topic: TopicId::new(1), index: 0 };
    let metadata_log_id = MetadataLogId::new(1);
    let witness = Witness { metadata_log_id, position, last_structural: position };
    let appends = (0..100).map(|offset| {
        let batch = Builder::new().record(now.wall, None, Some(&[7; 3000])).finish();
        let batch = batch.place(Offset::new(offset), LeaderEpoch::new(1), Timestamp::new(0));
        Change::Append { replica_id, batches: vec![batch].into(), committed: Offset::new(offset) }
    });
    let changes =
        Vec::from_iter([Change::Create { replica_id, partition }].into_iter().chain(appends));
    let (out, mut in_jobs) = (&mut Vec::new(), 0);
    for (ticket, change) in (1..).zip(changes) {
        if ticket == 12 {
            SURVEYS.set(0);
            in_jobs = 0;
        }
        machine
            .accept(Command::Write { ticket: Ticket(ticket), witness, changes: vec![change] }, out);
        now.instant = now.instant + options.tick;
        while let Some(mut job) =
            WorkQueue::ALL.into_iter().find_map(|it| machine.next_job(it, now, out))
        {
            let before = SURVEYS.get();
            job.run(&files).unwrap();
            in_jobs += SURVEYS.replace(before) - before;
            let available_bytes = files.folder.reserve.available_bytes();
            let (took, had_space) = (Duration::ZERO, true);
            machine.finish(
                job,
                Outcome { began: now, took, read_bytes: 0, had_space, available_bytes },
                out,
            );
        }
    }
    assert!(out.iter().any(|it| matches!(it, Completion::Durable { ticket: Ticket(101), .. })));
    (SURVEYS.get(), in_jobs)
}

#[test]
fn no_write_waits_for_the_survey_of_a_large_catalog() {
    let [(at_once_if_large, apart), (at_once_if_small, _)] = [512, 640 << 10].map(surveys);
    assert_eq!(at_once_if_large, 0);
    assert!(apart >= 90 && at_once_if_small >= 90, "{apart} and {at_once_if_small} in 90 ticks");
}
