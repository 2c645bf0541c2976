//! A restless operator, who moves replicas, changes their mind, and calls elections all the time.
//!
//! It uses Kafka's own requests. Any of them may be refused or get lost; none may do harm.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::alter_replica_log_dirs_request::{
    AlterReplicaLogDir, AlterReplicaLogDirTopic,
};
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, AlterReplicaLogDirsRequest, BrokerId,
    DescribeLogDirsRequest, ElectLeadersRequest,
};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::history::Partition;
use crate::record::Pen;
use crate::wire::{Survey, topic_name};

const LONGEST_PAUSE_MS: u64 = 800;
const REQUEST_TIMEOUT_MS: i32 = 1_000;

pub struct Operator {
    survey: Survey,
    pen: Pen,
    rng: StdRng,
}

/// Whoever holds this keeps the operator from starting anything.
pub type Desk = Arc<Mutex<()>>;

impl Operator {
    pub fn new(survey: Survey, pen: Pen, seed: u64) -> Self {
        Self { survey, pen, rng: StdRng::seed_from_u64(seed) }
    }

    pub async fn work(mut self, desk: Desk) {
        loop {
            sleep(Duration::from_millis(self.rng.random_range(0..LONGEST_PAUSE_MS))).await;
            let _seat = desk.lock().await;
            let _ = self.act().await;
        }
    }

    async fn act(&mut self) -> Result<()> {
        let partition =
            self.survey.partitions().choose(&mut self.rng).context("none is known")?.clone();
        match self.rng.random_range(0..10) {
            0..4 => self.move_anywhere(&partition).await,
            4..6 => {
                self.move_anywhere(&partition).await?;
                self.hesitate().await;
                self.reassign(&partition, None).await
            }
            6 => {
                self.move_anywhere(&partition).await?;
                self.hesitate().await;
                self.move_anywhere(&partition).await
            }
            7..9 => self.move_between_disks(&partition).await,
            _ => self.elect_preferred_leaders().await,
        }
    }

    async fn hesitate(&mut self) {
        sleep(Duration::from_millis(self.rng.random_range(0..10_u64).pow(2))).await;
    }

    /// Never to fewer than three replicas.
    async fn move_anywhere(&mut self, partition: &Partition) -> Result<()> {
        let mut brokers: Vec<i32> = self.survey.brokers().into_keys().collect();
        brokers.shuffle(&mut self.rng);
        brokers.truncate(if self.rng.random_ratio(1, 5) { 4 } else { 3 });
        self.reassign(partition, Some(brokers)).await
    }

    /// `None` cancels.
    async fn reassign(&self, partition: &Partition, brokers: Option<Vec<i32>>) -> Result<()> {
        let target = ReassignablePartition::default()
            .with_partition_index(partition.index)
            .with_replicas(brokers.as_ref().map(|ids| ids.iter().copied().map(BrokerId).collect()));
        let topic = ReassignableTopic::default()
            .with_name(topic_name(&partition.topic))
            .with_partitions(vec![target]);
        let request = AlterPartitionReassignmentsRequest::default()
            .with_timeout_ms(REQUEST_TIMEOUT_MS)
            .with_topics(vec![topic]);
        let response = self.survey.connect_to_any().call(0, request).await?;
        let mut answers = response.responses.iter().flat_map(|topic| &topic.partitions);
        ensure!(response.error_code == 0 && answers.all(|it| it.error_code == 0), "refused");
        self.pen.note(match brokers {
            Some(brokers) => format!("operator moves {partition} to {brokers:?}"),
            None => format!("operator cancels the move of {partition}"),
        });
        Ok(())
    }

    async fn move_between_disks(&mut self, partition: &Partition) -> Result<()> {
        let brokers = self.survey.placement(partition).context("it has gone")?.brokers;
        let broker = *brokers.choose(&mut self.rng).context("it has no replica")?;
        let mut connection =
            self.survey.connect(self.survey.brokers().get(&broker).context("unknown")?);
        let disks = connection.call(2, DescribeLogDirsRequest::default()).await?.results;
        let path = disks.choose(&mut self.rng).context("it has no disk")?.log_dir.clone();
        let topic = AlterReplicaLogDirTopic::default()
            .with_name(topic_name(&partition.topic))
            .with_partitions(vec![partition.index]);
        let disk = AlterReplicaLogDir::default().with_path(path.clone()).with_topics(vec![topic]);
        let response =
            connection.call(2, AlterReplicaLogDirsRequest::default().with_dirs(vec![disk])).await?;
        let mut answers = response.results.iter().flat_map(|topic| &topic.partitions);
        ensure!(answers.all(|it| it.error_code == 0), "refused");
        let disk = path.rsplit('/').next().unwrap_or_default();
        self.pen.note(format!("operator moves {partition} to {disk} of broker {broker}"));
        Ok(())
    }

    async fn elect_preferred_leaders(&self) -> Result<()> {
        let request = ElectLeadersRequest::default()
            .with_topic_partitions(None)
            .with_timeout_ms(REQUEST_TIMEOUT_MS);
        self.survey.connect_to_any().call(2, request).await?;
        Ok(())
    }
}
