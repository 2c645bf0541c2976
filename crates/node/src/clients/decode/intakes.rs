//! Runs the topics' [intakes](hawser_model::Intake) on threads of their own.
//!
//! # Invariant
//!
//! A request is charged for its work, and for the memory by which it may grow, before the work begins. Both go
//! by its plain size. A request with much work never takes a thread or memory from one with little, and
//! takes a turn for each of its batches. After a turn it keeps only the memory by which it has really grown.

use std::mem::take;
use std::sync::Arc;

use hawser_broker::Intakes;
use hawser_broker::admission::Account;
use hawser_protocol::batch::IntakeCost;
use hawser_protocol::kafka::produce::{self, PartitionData};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{MAX_THREADS, MAX_THREADS_FOR_ENORMOUS, Pool};
use crate::clock;

/// About a tenth of a second.
const LIGHT_WORK: usize = 16 << 20;
/// By how much one lane's batches may have grown while they wait to be admitted.
const GROWTH_BYTES: usize = 64 << 20;
/// A request may grow by this much without asking.
const FREE_GROWTH_BYTES: usize = 16 << 10;

pub struct IntakeLanes {
    light: Lane,
    heavy: Lane,
}

struct Lane {
    pool: Pool,
    growth: Arc<Semaphore>,
    /// One request may go on without room, so that those which have some cannot deadlock.
    overdraft: Arc<Semaphore>,
}

/// The memory by which a request's batches have grown.
#[derive(Default)]
pub struct Room {
    kept: Vec<OwnedSemaphorePermit>,
    overdraft: Option<OwnedSemaphorePermit>,
}

impl Lane {
    async fn room_for_turn(&self, room: &mut Room, bytes: usize) -> Option<OwnedSemaphorePermit> {
        if bytes <= FREE_GROWTH_BYTES || room.overdraft.is_some() {
            return None;
        }
        let wanted = Arc::clone(&self.growth).acquire_many_owned(bytes.min(GROWTH_BYTES) as u32);
        tokio::select! {
            biased;
            granted = wanted => granted.ok(),
            overdraft = Arc::clone(&self.overdraft).acquire_owned(), if !room.kept.is_empty() => {
                room.overdraft = overdraft.ok();
                None
            }
        }
    }
}

impl IntakeLanes {
    pub fn new() -> anyhow::Result<Self> {
        let lane = |pool| Lane {
            pool,
            growth: Arc::new(Semaphore::new(GROWTH_BYTES)),
            overdraft: Arc::new(Semaphore::new(1)),
        };
        Ok(Self {
            light: lane(Pool::new("compress", MAX_THREADS)?),
            heavy: lane(Pool::new("compress-slow", MAX_THREADS_FOR_ENORMOUS)?),
        })
    }

    pub async fn take_in(
        &self,
        intakes: Arc<Intakes>,
        write: &mut produce::Request,
        account: &mut Account,
    ) -> Room {
        let cost =
            |to: &PartitionData| Some(to.batch.as_ref().ok()?.intake_cost(intakes.get(&to.topic)?));
        let costs = Vec::from_iter(write.partitions.iter().map(|it| cost(it).unwrap_or_default()));
        let (lane, account) = match costs.iter().map(|it| it.work).sum() {
            ..=LIGHT_WORK => (&self.light, account),
            _ => (&self.heavy, &mut account.anew()),
        };
        let mut room = Room::default();
        let mut rest = take(&mut write.partitions).into_iter().zip(costs).peekable();
        while rest.peek().is_some() {
            let (mut turn, mut turns_work, intakes) = (Vec::new(), 0, Arc::clone(&intakes));
            let mut most_growth = 0;
            while let Some((next, IntakeCost { work, growth_bytes })) =
                rest.next_if(|_| turns_work <= LIGHT_WORK)
            {
                turn.push(next);
                turns_work += work;
                most_growth += growth_bytes;
            }
            let (granted, sent_bytes) =
                (lane.room_for_turn(&mut room, most_growth).await, size(&turn));
            let job = move || {
                for PartitionData { topic, batch, .. } in &mut turn {
                    if let (Some(intake), Ok(batch)) = (intakes.get(topic), batch) {
                        batch.take_in(intake, clock::now().wall);
                    }
                }
                turn
            };
            let turn = lane.pool.in_turn(turns_work, account, job).await;
            if let (Some(mut granted), grown @ 1..) =
                (granted, size(&turn).saturating_sub(sent_bytes))
            {
                room.kept.extend(granted.split(grown.min(granted.num_permits())));
            }
            write.partitions.extend(turn);
        }
        room
    }
}

fn size(partitions: &[PartitionData]) -> usize {
    partitions.iter().flat_map(|it| &it.batch).map(|it| it.body.len()).sum()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use hawser_model::{Codec, Intake, Timestamp};
    use hawser_protocol::batch::{Builder, Compression};
    use hawser_protocol::kafka::{Request, RequestBody};
    use tokio::task::{JoinHandle, yield_now};
    use tokio::time::timeout;

    use super::*;
    use crate::clients::decode::tests::write;

    /// Sends a batch of LZ4. The task returns its room.
    fn begin(lanes: &Arc<IntakeLanes>, intake: Intake, plain_bytes: usize) -> JoinHandle<Room> {
        let request = Request::decode(write(Compression::None, 0)).unwrap();
        let RequestBody::Produce(mut write) = request.body else { panic!() };
        let value = String::from_iter((0..plain_bytes / 20).map(|it| format!("{it:20}")));
        let batch = Builder::new().compression(Compression::Lz4);
        write.partitions[0].batch =
            Ok(batch.record(Timestamp::new(1), None, Some(value.as_bytes())).finish());
        let intakes = Arc::new(Intakes::from([(write.partitions[0].topic.clone(), intake)]));
        let lanes = Arc::clone(lanes);
        tokio::spawn(
            async move { lanes.take_in(intakes, &mut write, &mut Account::default()).await },
        )
    }

    #[tokio::test]
    async fn a_light_write_does_not_wait_behind_those_for_a_slow_codec() {
        let lanes = Arc::new(IntakeLanes::new().unwrap());
        let ends = [(); MAX_THREADS_FOR_ENORMOUS].map(|()| {
            let (end, ended) = mpsc::channel::<()>();
            lanes.heavy.pool.threads.spawn_blocking(move || ended.recv());
            end
        });
        let slow =
            Intake { compression: Some(Codec::Zstd), zstd_level: Some(22), ..Intake::default() };
        let heavy = [(); 8].map(|()| begin(&lanes, slow, 1 << 20));

        begin(&lanes, slow, 1000).await.unwrap();
        let limited = Intake { most_after: Some(Duration::ZERO), ..Intake::default() };
        begin(&lanes, limited, 1 << 20).await.unwrap();

        assert!(heavy.iter().all(|it| !it.is_finished()));
        drop(ends);
        for it in heavy {
            it.await.unwrap();
        }
    }

    #[tokio::test]
    async fn batches_grow_only_while_there_is_room_for_them() {
        let lanes = Arc::new(IntakeLanes::new().unwrap());
        let all = lanes.light.growth.acquire_many(GROWTH_BYTES as u32).await;
        let plain = Intake { compression: Some(Codec::None), ..Intake::default() };
        let mut large = begin(&lanes, plain, 1 << 20);
        yield_now().await;

        begin(&lanes, plain, 1000).await.unwrap();

        assert!(timeout(Duration::from_millis(100), &mut large).await.is_err());
        drop(all);
        let _room = large.await.unwrap();
        assert!(lanes.light.growth.available_permits() < GROWTH_BYTES);
    }

    #[tokio::test]
    async fn a_batch_that_has_not_grown_keeps_no_room_beyond_its_turn() {
        let lanes = Arc::new(IntakeLanes::new().unwrap());
        let zstd = Intake { compression: Some(Codec::Zstd), ..Intake::default() };

        let _room = begin(&lanes, zstd, 1 << 20).await.unwrap();

        assert_eq!(lanes.light.growth.available_permits(), GROWTH_BYTES);
    }
}
