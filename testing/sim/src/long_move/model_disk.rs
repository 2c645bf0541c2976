//! A disk that keeps nothing and takes time, and the history that it pretends to have.

use std::time::Duration;

use hawser_model::{LeaderEpoch, Offset, PartitionId, ReplicaId, Timestamp};
use hawser_protocol::batch::{Batch, Builder, Submitted};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{
    Change, Command, Completion, MetadataChange, MetadataOutcome, RecoveredReplica, RecoveredState,
};

use super::BATCH_BYTES;
use crate::agenda::Time;

const RECORDS_PER_BATCH: u64 = 1000;

/// Serves what comes in turn, at a fixed rate.
pub struct Queue {
    bytes_per_s: u64,
    free_at: Time,
}

impl Queue {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, free_at: Time::ZERO }
    }

    /// When these bytes will be through.
    pub fn pass(&mut self, now: Time, bytes: u64) -> Time {
        let time = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
        self.free_at = self.free_at.max(now) + time;
        self.free_at
    }
}

/// The one batch that is written again and again.
pub struct Pattern(pub Submitted);

impl Default for Pattern {
    fn default() -> Self {
        /// What a record takes beyond its value.
        const FRAMING_BYTES: u64 = 10;
        let value = vec![0; (BATCH_BYTES / RECORDS_PER_BATCH - FRAMING_BYTES) as usize];
        let mut builder = Builder::new();
        (0..RECORDS_PER_BATCH).for_each(|_| builder.push(Timestamp::default(), None, Some(&value)));
        Self(builder.finish())
    }
}

impl Pattern {
    fn batch(&self, number: u64) -> Batch {
        let base = Offset::new(number * RECORDS_PER_BATCH);
        self.0.clone().place(base, LeaderEpoch::default(), Timestamp::default())
    }

    pub fn history(
        &self,
        replica_id: ReplicaId,
        partition: PartitionId,
        batches: u64,
    ) -> RecoveredReplica {
        let last = self.batch(batches - 1).header;
        RecoveredReplica {
            committed: last.end(),
            bytes: batches * BATCH_BYTES,
            state: Some(RecoveredState { saved: Vec::new(), replay: vec![last] }),
            ..RecoveredReplica::empty(replica_id, partition)
        }
    }

    /// What a disk would answer, and how many bytes it would have had to transfer first.
    pub fn serve(&self, command: Command) -> Option<(Completion, u64)> {
        Some(match command {
            Command::Write { ticket, changes, .. } => {
                let appended = changes.iter().map(|change| match change {
                    Change::Append { batches, .. } => batches.iter().map(Batch::size).sum(),
                    _ => 0,
                });
                let bytes = 2 * appended.sum::<usize>() as u64;
                (Completion::Durable { ticket, position: 0 }, bytes)
            }
            Command::Metadata(
                MetadataChange::Replace(witness, _)
                | MetadataChange::Append(hawser_storage::SavedMetadata { witness, .. }),
            ) => (Completion::Metadata(MetadataOutcome::Saved(witness)), 0),
            // The broker tells the time about as often as a real disk ticks.
            Command::SetTime(_) => (Completion::Ticked(Duration::from_secs(1)), 0),
            Command::Read { id, range, max_bytes, .. } => {
                let first = range.start.get() / RECORDS_PER_BATCH;
                let fitting = first + (u64::from(max_bytes) / BATCH_BYTES).max(1);
                let numbers = first..fitting.min(range.end.get().div_ceil(RECORDS_PER_BATCH));
                let batches: Vec<Batch> = numbers.map(|number| self.batch(number)).collect();
                let range = batches.first()?.header.base..batches.last()?.header.end();
                let chunk = Chunk { range, batches };
                let bytes = chunk.size() as u64;
                (Completion::Read { id, result: Ok(chunk) }, bytes)
            }
            Command::Fill { replica_id, chunk, .. } => {
                let bytes = chunk.size() as u64;
                (Completion::Filled { replica_id, range: chunk.range, stored: true }, bytes)
            }
            _ => return None,
        })
    }
}
