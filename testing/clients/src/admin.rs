//! What a test needs to know about a cluster, or do to it, in Kafka's own requests.

use anyhow::{Context, Result, ensure};
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::client::Call;
use hawser_protocol::kafka::messages::alter_partition_reassignments_request::*;
use hawser_protocol::kafka::messages::create_topics_request::CreatableTopic;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::list_offsets_request::*;
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::metadata_response::MetadataResponsePartition;
use hawser_protocol::kafka::messages::*;
use hawser_protocol::kafka::{ErrorCode, StrBytes};

use crate::{Connection, retry};

const READ_UNCOMMITTED: i8 = 0;
const READ_COMMITTED: i8 = 1;

/// Any of the protocol's kinds of name.
pub fn name<T: From<StrBytes>>(text: &str) -> T {
    StrBytes::from_string(text.to_owned()).into()
}

/// Its questions are repeated until the cluster can answer them.
pub struct Admin {
    /// Broker 1's first.
    addresses: Vec<String>,
}

impl Admin {
    pub fn new(bootstrap: &str) -> Self {
        Self { addresses: bootstrap.split(',').map(str::to_owned).collect() }
    }

    pub fn connect(&self, broker: u32) -> Result<Connection> {
        Connection::open(&self.addresses[broker as usize - 1])
    }

    /// With three replicas, where there are brokers enough.
    pub fn create_topic(&self, topic: &str, partitions: i32) -> Result<()> {
        let wanted = CreatableTopic::default()
            .with_name(name(topic))
            .with_num_partitions(partitions)
            .with_replication_factor(self.addresses.len().min(3) as i16);
        let request = CreateTopicsRequest::default().with_topics(vec![wanted]);
        succeeded(self.ask_any(5, &request)?.topics[0].error_code)?;
        self.wait_until_in_sync(topic)?;
        self.end_offsets(topic).map(drop)
    }

    pub fn delete_topic(&self, topic: &str) -> Result<()> {
        let request = DeleteTopicsRequest::default().with_topic_names(vec![name(topic)]);
        succeeded(self.ask_any(4, &request.with_timeout_ms(60_000))?.responses[0].error_code)
    }

    pub fn leader(&self, topic: &str, partition: usize) -> Result<u32> {
        retry(|| Ok(self.partitions(topic)?[partition].leader_id.0.try_into()?))
    }

    pub fn group_coordinator(&self, group: &str) -> Result<u32> {
        self.coordinator(0, group)
    }

    pub fn transaction_coordinator(&self, transactional_id: &str) -> Result<u32> {
        self.coordinator(1, transactional_id)
    }

    pub fn wait_until_in_sync(&self, topic: &str) -> Result<()> {
        retry(|| {
            let partitions = self.partitions(topic)?;
            let lagging = partitions.iter().find(|it| it.isr_nodes.len() < it.replica_nodes.len());
            ensure!(lagging.is_none(), "not in sync: {lagging:?}");
            Ok(())
        })
    }

    /// Moves each partition's leading replica to a broker that has none, and waits until it is
    /// done.
    pub fn move_leaders(&self, topic: &str) -> Result<()> {
        let targets: Vec<Vec<BrokerId>> = retry(|| {
            self.partitions(topic)?.iter().map(|partition| self.without_leader(partition)).collect()
        })?;
        self.reassign(topic, &targets)
    }

    /// Has each partition led by its second replica, and then by its first again.
    pub fn lead_elsewhere_and_back(&self, topic: &str) -> Result<()> {
        self.lead_elsewhere(topic)?;
        self.lead_elsewhere(topic)
    }

    /// Swaps each partition's first two replicas, and has the new first one lead.
    pub fn lead_elsewhere(&self, topic: &str) -> Result<()> {
        let partitions = retry(|| self.partitions(topic))?;
        let mut targets = Vec::from_iter(partitions.into_iter().map(|it| it.replica_nodes));
        targets.iter_mut().for_each(|it| it.swap(0, 1));
        self.reassign(topic, &targets)?;
        retry(|| {
            self.ask_any(1, &ElectLeadersRequest::default().with_topic_partitions(None))?;
            let now = self.partitions(topic)?;
            ensure!(now.iter().zip(&targets).all(|(it, due)| it.leader_id == due[0]), "{now:?}");
            Ok(())
        })
    }

    fn reassign(&self, topic: &str, targets: &[Vec<BrokerId>]) -> Result<()> {
        let moves = (0..).zip(targets).map(|(index, brokers)| {
            let partition = ReassignablePartition::default().with_partition_index(index);
            partition.with_replicas(Some(brokers.clone()))
        });
        let moves =
            ReassignableTopic::default().with_name(name(topic)).with_partitions(moves.collect());
        let request = AlterPartitionReassignmentsRequest::default().with_topics(vec![moves]);
        // A broker that has just been paused refuses it, since it may have come meanwhile.
        let response = retry(|| self.ask_any(0, &request))?;
        succeeded(response.error_code)?;
        response.responses[0].partitions.iter().try_for_each(|it| succeeded(it.error_code))?;
        retry(|| {
            let now: Vec<_> =
                self.partitions(topic)?.into_iter().map(|it| it.replica_nodes).collect();
            ensure!(now == targets, "the replicas are on {now:?}, not {targets:?}");
            Ok(())
        })
    }

    pub fn end_offsets(&self, topic: &str) -> Result<Vec<i64>> {
        self.latest_offsets(topic, READ_UNCOMMITTED)
    }

    /// A commit is answered before its markers are written, as in Kafka.
    pub fn wait_until_no_transaction_is_open(&self, topic: &str) -> Result<()> {
        retry(|| {
            let stable = self.latest_offsets(topic, READ_COMMITTED)?;
            ensure!(stable == self.end_offsets(topic)?, "{topic} is stable only to {stable:?}");
            Ok(())
        })
    }

    fn latest_offsets(&self, topic: &str, isolation_level: i8) -> Result<Vec<i64>> {
        const LATEST: i64 = -1;
        let end_offset = |partition: &MetadataResponsePartition| {
            let query = ListOffsetsPartition::default().with_timestamp(LATEST);
            let query = ListOffsetsTopic::default()
                .with_name(name(topic))
                .with_partitions(vec![query.with_partition_index(partition.partition_index)]);
            let request = ListOffsetsRequest::default()
                .with_replica_id(BrokerId(-1))
                .with_isolation_level(isolation_level);
            let mut leader = self.connect(partition.leader_id.0.try_into()?)?;
            let response = leader.call(5, &request.with_topics(vec![query]))?;
            let answer = &response.topics[0].partitions[0];
            succeeded(answer.error_code).map(|()| answer.offset)
        };
        retry(|| self.partitions(topic)?.iter().map(end_offset).collect())
    }

    /// A group's offsets in the one topic that it reads, by partition.
    pub fn committed_offsets(&self, group: &str) -> Result<Vec<i64>> {
        retry(|| {
            let request = OffsetFetchRequest::default().with_group_id(name(group));
            let mut coordinator = self.connect(self.group_coordinator(group)?)?;
            let response = coordinator.call(5, &request.with_topics(None))?;
            succeeded(response.error_code)?;
            let mut offsets: Vec<_> =
                response.topics.iter().flat_map(|it| &it.partitions).collect();
            offsets.sort_by_key(|partition| partition.partition_index);
            Ok(offsets.iter().map(|partition| partition.committed_offset).collect())
        })
    }

    /// Returns once that many members of a classic group have their assignments from its present coordinator.
    pub fn wait_until_group_is_stable(&self, group: &str, members: usize) -> Result<()> {
        let request = DescribeGroupsRequest::default().with_groups(vec![name(group)]);
        retry(|| {
            let it = &self.connect(self.group_coordinator(group)?)?.call(4, &request)?.groups[0];
            ensure!((it.group_state.as_str(), it.members.len()) == ("Stable", members), "{it:?}");
            Ok(())
        })
    }

    /// The first batches of a topic's first partition, as they are stored.
    pub fn batches(&self, topic: &str) -> Result<Vec<Batch>> {
        let wanted = FetchPartition::default().with_partition_max_bytes(1 << 20);
        let wanted = FetchTopic::default().with_topic(name(topic)).with_partitions(vec![wanted]);
        let request = FetchRequest::default().with_topics(vec![wanted]);
        let response = self.connect(self.leader(topic, 0)?)?.call(11, &request)?;
        let partition = &response.responses[0].partitions[0];
        succeeded(partition.error_code)?;
        Ok(Batch::parse_all(partition.records.clone().context("null records")?)?)
    }

    fn without_leader(&self, partition: &MetadataResponsePartition) -> Result<Vec<BrokerId>> {
        let MetadataResponsePartition { replica_nodes: now, leader_id, .. } = partition;
        ensure!(now.contains(leader_id), "no leader: {partition:?}");
        let brokers = (1..=self.addresses.len() as i32).map(BrokerId);
        let spare = brokers.filter(|broker| !now.contains(broker)).take(1);
        Ok(spare.chain(now.iter().copied().filter(|broker| broker != leader_id)).collect())
    }

    fn coordinator(&self, key_type: i8, key: &str) -> Result<u32> {
        let request = FindCoordinatorRequest::default().with_key_type(key_type).with_key(name(key));
        retry(|| {
            let response = self.ask_any(2, &request)?;
            succeeded(response.error_code)?;
            Ok(response.node_id.0.try_into()?)
        })
    }

    fn partitions(&self, topic: &str) -> Result<Vec<MetadataResponsePartition>> {
        let wanted = MetadataRequestTopic::default().with_name(Some(name(topic)));
        let request = MetadataRequest::default().with_allow_auto_topic_creation(false);
        let mut topic = self.ask_any(9, &request.with_topics(Some(vec![wanted])))?.topics.remove(0);
        topic.partitions.sort_by_key(|partition| partition.partition_index);
        succeeded(topic.error_code).map(|()| topic.partitions)
    }

    fn ask_any<C: Call>(&self, version: i16, request: &C) -> Result<C::Response> {
        let reachable = self.addresses.iter().find_map(|address| Connection::open(address).ok());
        reachable.context("no broker is up")?.call(version, request)
    }
}

fn succeeded(code: i16) -> Result<()> {
    ErrorCode::try_from_code(code).map_or(Ok(()), |error| Err(error.into()))
}
