//! Share groups: no finished record comes back and no unfinished one is passed over, whatever becomes of leaders,
//! coordinators and logs.

mod attempts;
mod failures;
mod late;
pub mod letters;
mod logs;
mod sessions;
mod stale;

use hawser_model::metadata::Topic;
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::alter_share_group_offsets_request::*;
use hawser_protocol::kafka::messages::describe_share_group_offsets_request::*;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::*;
use hawser_protocol::kafka::messages::share_fetch_request::*;
use hawser_protocol::kafka::messages::{ShareFetchResponse, ShareGroupHeartbeatRequest};
use hawser_protocol::peer::transaction;
use hawser_sim::story::Connection;

use crate::groups::coordinate;
use crate::stage::*;
use crate::transactions::result;

const GROUP: StrBytes = StrBytes::from_static_str("depot: nights");
pub const EARLIEST: (&str, &str) = ("share.auto.offset.reset", "earliest");
pub const ACCEPT: i8 = 1;
const RELEASE: i8 = 2;
pub const REJECT: i8 = 3;
const RENEW: i8 = 4;

/// A record's offset and delivery count.
pub type Got = (u64, i16);

pub fn with_share_groups(mut setup: Setup) -> Setup {
    setup.broker.coordinator.partitions = 1;
    setup
}

/// A partition that [`A`] leads, and that the group has subscribed to. Another broker is the group's coordinator.
fn depot(
    topic: &[(&'static str, &str)],
    group: &[(&'static str, &'static str)],
) -> (Sim, PartitionId, Sender) {
    let mut sim = Sim::with(with_share_groups(short_memory(3)));
    let jobs = sim.create_partition_with([A, B, C], topic);
    subscribe(&mut sim, jobs, group);
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    reassign(&mut sim, offsets, [C, B, A]);
    if sim.leader(offsets) != Some(C) {
        lead_again(&mut sim, offsets, C);
    }
    sim.run_for(millis(200));
    let truck = sim.sender(jobs);
    (sim, jobs, truck)
}

fn coordinator(sim: &Sim) -> NodeId {
    let topic = sim.cluster().topic_named(Topic::GROUPS).unwrap().id;
    sim.leader(PartitionId { topic, index: 0 }).unwrap()
}

fn configure_group(sim: &mut Sim, configs: &[(&'static str, &'static str)]) {
    let config = |&(key, value): &(&'static str, &'static str)| {
        AlterableConfig::default().with_name(key.into()).with_value(Some(value.into()))
    };
    let resource = AlterConfigsResource::default().with_resource_type(32).with_resource_name(GROUP);
    let resource = resource.with_configs(configs.iter().map(config).collect());
    let answer = sim.request(
        B,
        &IncrementalAlterConfigsRequest::default().with_resources(vec![resource]),
        1,
    );
    assert_eq!(answer.unwrap().responses[0].error_code, 0);
    sim.run_for(millis(100));
}

/// Configures the group, and has a member join it and leave.
pub fn subscribe(sim: &mut Sim, jobs: PartitionId, configs: &[(&'static str, &'static str)]) {
    coordinate(sim, Topic::GROUPS);
    configure_group(sim, configs);
    [0, -1].into_iter().for_each(|epoch| heartbeat(sim, jobs, epoch));
}

fn heartbeat(sim: &mut Sim, jobs: PartitionId, epoch: i32) {
    let request = ShareGroupHeartbeatRequest::default()
        .with_group_id(GROUP.into())
        .with_member_id("founder".into());
    let request = request
        .with_member_epoch(epoch)
        .with_subscribed_topic_names(Some(vec![sim.target(jobs).topic]));
    assert_eq!(sim.request(coordinator(sim), &request, 1).unwrap().error_code, 0);
}

/// The group's start and lag.
pub fn progress(sim: &mut Sim, jobs: PartitionId) -> (i64, i64) {
    let target = sim.target(jobs);
    let topic = DescribeShareGroupOffsetsRequestTopic::default().with_topic_name(target.topic);
    let asked = DescribeShareGroupOffsetsRequestGroup::default().with_group_id(GROUP.into());
    let asked = asked.with_topics(Some(vec![topic.with_partitions(vec![target.index])]));
    let request = DescribeShareGroupOffsetsRequest::default().with_groups(vec![asked]);
    let answer = sim.request(coordinator(sim), &request, 1).unwrap();
    let row = &answer.groups[0].topics[0].partitions[0];
    (row.start_offset, row.lag)
}

fn reset(sim: &mut Sim, jobs: PartitionId, start: i64) {
    let row = AlterShareGroupOffsetsRequestPartition::default().with_start_offset(start);
    let topic =
        AlterShareGroupOffsetsRequestTopic::default().with_topic_name(sim.target(jobs).topic);
    let request = AlterShareGroupOffsetsRequest::default().with_group_id(GROUP.into());
    let answer = sim.request(
        coordinator(sim),
        &request.with_topics(vec![topic.with_partitions(vec![row])]),
        0,
    );
    assert_eq!(answer.unwrap().error_code, 0);
}

fn is_request(packet: &Packet) -> bool {
    matches!(packet.message, Some(Message::Transaction(transaction::Message::ShareRequest(_))))
}

/// One member's session with one broker.
pub struct Worker {
    connection: Connection,
    /// Its next request, but for the acknowledgements.
    next: ShareFetchRequest,
    /// The values of the records that it has acquired.
    pub values: Vec<String>,
}

impl Worker {
    pub fn at(sim: &mut Sim, node: NodeId, name: &'static str, jobs: PartitionId) -> Self {
        let target = sim.target(jobs);
        let partition = FetchPartition::default().with_partition_index(target.index);
        let topic =
            FetchTopic::default().with_topic_id(target.topic_id).with_partitions(vec![partition]);
        let next = ShareFetchRequest::default()
            .with_group_id(Some(GROUP.into()))
            .with_member_id(Some(name.into()));
        let next = next.with_max_wait_ms(500).with_min_bytes(1).with_topics(vec![topic]);
        Self { connection: sim.open(node), next, values: Vec::new() }
    }

    fn begin(&mut self, sim: &mut Sim, request: &ShareFetchRequest) -> Pending {
        self.next.share_session_epoch += 1;
        sim.begin_on(&self.connection, request, 2)
    }

    fn call(
        &mut self,
        sim: &mut Sim,
        request: &ShareFetchRequest,
    ) -> Result<ShareFetchResponse, ErrorCode> {
        let pending = self.begin(sim, request);
        let response = sim.finish::<ShareFetchRequest>(&pending)?;
        result(response.error_code).map(|()| response)
    }

    pub fn fetch(&mut self, sim: &mut Sim, most: i32) -> Result<Vec<Got>, ErrorCode> {
        let (response, mut got) =
            (self.call(sim, &self.next.clone().with_max_records(most))?, Vec::new());
        for row in response.responses.into_iter().flat_map(|it| it.partitions) {
            result(row.error_code)?;
            let each =
                |it: &hawser_protocol::kafka::messages::share_fetch_response::AcquiredRecords| {
                    let count = it.delivery_count;
                    (it.first_offset..=it.last_offset).map(move |offset| (offset as u64, count))
                };
            got.extend(row.acquired_records.iter().flat_map(each));
            for batch in Batch::parse_all(row.records.unwrap()).unwrap() {
                let records = batch.records().unwrap();
                let own = records
                    .iter()
                    .filter(|record| got.iter().any(|it| it.0 == record.offset.get()));
                self.values
                    .extend(own.map(|it| String::from_utf8_lossy(it.value.unwrap()).into_owned()));
            }
        }
        Ok(got)
    }

    /// Fetches until it has that many records, or a fetch brings none.
    pub fn take(&mut self, sim: &mut Sim, count: usize) -> Vec<Got> {
        let mut all = Vec::new();
        while all.len() < count
            && let got @ [_, ..] = &self.fetch(sim, (count - all.len()) as i32).unwrap()[..]
        {
            all.extend(got);
        }
        all
    }

    pub fn say(
        &mut self,
        sim: &mut Sim,
        kind: i8,
        offsets: impl IntoIterator<Item = u64>,
    ) -> Result<(), ErrorCode> {
        let mut request = self.next.clone().with_max_wait_ms(0).with_min_bytes(0).with_max_bytes(0);
        let batches = offsets.into_iter().map(|offset| {
            let batch = AcknowledgementBatch::default().with_acknowledge_types(vec![kind]);
            batch.with_first_offset(offset as i64).with_last_offset(offset as i64)
        });
        request.topics[0].partitions[0].acknowledgement_batches = batches.collect();
        let response = self.call(sim, &request.with_is_renew_ack(kind == RENEW))?;
        result(response.responses[0].partitions[0].acknowledge_error_code)
    }

    /// Accepts all that there is, and returns all the values that it has had.
    pub fn drain(&mut self, sim: &mut Sim) -> Vec<String> {
        while let got @ [_, ..] = &self.take(sim, 50)[..] {
            self.say(sim, ACCEPT, got.iter().map(|it| it.0)).unwrap();
        }
        self.values.clone()
    }
}
