//! One conversation, with good and bad requests, goes to Hawser and to Kafka. Their answers must be the same.

use std::fmt::Write;

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::alter_share_group_offsets_request::*;
use hawser_protocol::kafka::messages::delete_share_group_offsets_request::*;
use hawser_protocol::kafka::messages::describe_share_group_offsets_request::*;
use hawser_protocol::kafka::messages::share_acknowledge_request::*;
use hawser_protocol::kafka::messages::share_fetch_request::{
    self, FetchPartition, FetchTopic, ShareFetchRequest,
};
use hawser_protocol::kafka::messages::{MetadataRequest, ShareGroupHeartbeatRequest};

use super::{GROUP_RESOURCE, configure};
use crate::requests::{batch, produce};

pub const GROUP: &str = "depot";
pub const ACCEPT: i8 = 1;
const RELEASE: i8 = 2;
const REJECT: i8 = 3;
const RENEW: i8 = 4;

type Range = (i64, i64, &'static [i8]);

pub struct Member {
    connection: Connection,
    /// Its next request, but for the acknowledgements.
    fetch: ShareFetchRequest,
}

fn named(code: i16) -> String {
    ErrorCode::try_from_code(code).map_or("ok".into(), |it| format!("{it:?}"))
}

impl Member {
    pub fn new(admin: &Admin, id: &str) -> Result<Self> {
        let mut connection = admin.connect(1)?;
        let topics = connection.call(12, &MetadataRequest::default().with_topics(None))?.topics;
        let topic = topics.iter().find(|it| it.name == Some(name("jobs"))).context("no topic")?;
        let topic = FetchTopic::default()
            .with_topic_id(topic.topic_id)
            .with_partitions(vec![FetchPartition::default()]);
        let fetch = ShareFetchRequest::default()
            .with_group_id(Some(name(GROUP)))
            .with_member_id(Some(name(id)));
        let fetch =
            fetch.with_max_wait_ms(300).with_min_bytes(1).with_max_records(5).with_batch_size(500);
        Ok(Self { connection, fetch: fetch.with_topics(vec![topic]) })
    }

    /// A request that is not refused whole moves the session on.
    fn count(&mut self, code: i16) {
        self.fetch.share_session_epoch += i32::from(code == 0);
    }

    fn fetch_with(&mut self, change: impl Fn(&mut ShareFetchRequest)) -> Result<String> {
        let mut request = self.fetch.clone();
        change(&mut request);
        let response = self.connection.call(2, &request)?;
        self.count(response.error_code);
        let mut said = named(response.error_code);
        for row in response.responses.iter().flat_map(|it| &it.partitions) {
            if [row.error_code, row.acknowledge_error_code] != [0, 0] {
                write!(
                    said,
                    ", {}, acknowledged {}",
                    named(row.error_code),
                    named(row.acknowledge_error_code)
                )?;
            }
            for it in &row.acquired_records {
                (it.first_offset..=it.last_offset)
                    .try_for_each(|offset| write!(said, " {offset}#{}", it.delivery_count))?;
            }
        }
        Ok(said)
    }

    pub fn acquire(&mut self) -> Result<String> {
        retry(|| {
            self.fetch_with(|_| {})
                .and_then(|it| it.contains('#').then_some(it).context("nothing came"))
        })
    }

    fn acknowledge_with(
        &mut self,
        ranges: &[Range],
        change: impl Fn(&mut ShareAcknowledgeRequest),
    ) -> Result<String> {
        let batches = ranges.iter().map(|&(first, last, types)| {
            let batch =
                AcknowledgementBatch::default().with_first_offset(first).with_last_offset(last);
            batch.with_acknowledge_types(types.to_vec())
        });
        let partition =
            AcknowledgePartition::default().with_acknowledgement_batches(batches.collect());
        let topic = AcknowledgeTopic::default().with_topic_id(self.fetch.topics[0].topic_id);
        let mut request = ShareAcknowledgeRequest::default()
            .with_group_id(self.fetch.group_id.clone())
            .with_member_id(self.fetch.member_id.clone())
            .with_share_session_epoch(self.fetch.share_session_epoch)
            .with_topics(vec![topic.with_partitions(vec![partition])]);
        change(&mut request);
        let response = self.connection.call(2, &request)?;
        self.count(response.error_code);
        let rows = response.responses.iter().flat_map(|it| &it.partitions).map(|it| it.error_code);
        Ok(Vec::from_iter([response.error_code].into_iter().chain(rows).map(named)).join(", "))
    }

    pub fn acknowledge(&mut self, ranges: &[Range]) -> Result<String> {
        self.acknowledge_with(ranges, |_| {})
    }
}

/// Returns whether the member has been assigned a partition.
pub fn beat(admin: &Admin, epoch: i32) -> Result<bool> {
    let request = ShareGroupHeartbeatRequest::default()
        .with_group_id(name(GROUP))
        .with_member_id(name("ann"));
    let request =
        request.with_member_epoch(epoch).with_subscribed_topic_names(Some(vec![name("jobs")]));
    let answer = admin.connect(admin.group_coordinator(GROUP)?)?.call(1, &request)?;
    ensure!(answer.error_code == 0, "{answer:?}");
    Ok(answer.assignment.is_some_and(|it| !it.topic_partitions.is_empty()))
}

fn describe(admin: &Admin, group: &str, topic: &str) -> Result<String> {
    let topic = DescribeShareGroupOffsetsRequestTopic::default()
        .with_topic_name(name(topic))
        .with_partitions(vec![0]);
    let asked = DescribeShareGroupOffsetsRequestGroup::default()
        .with_group_id(name(group))
        .with_topics(Some(vec![topic]));
    let request = DescribeShareGroupOffsetsRequest::default().with_groups(vec![asked]);
    let answer = admin.connect(1)?.call(1, &request)?.groups.remove(0);
    let rows = answer
        .topics
        .iter()
        .flat_map(|it| &it.partitions)
        .map(|it| (named(it.error_code), it.start_offset, it.lag));
    Ok(format!("{} {:?}", named(answer.error_code), Vec::from_iter(rows)))
}

fn reset(admin: &Admin, topic: &str, index: i32, start: i64) -> Result<String> {
    let row = AlterShareGroupOffsetsRequestPartition::default()
        .with_partition_index(index)
        .with_start_offset(start);
    let topic = AlterShareGroupOffsetsRequestTopic::default()
        .with_topic_name(name(topic))
        .with_partitions(vec![row]);
    let request = AlterShareGroupOffsetsRequest::default()
        .with_group_id(name(GROUP))
        .with_topics(vec![topic]);
    let answer = admin.connect(1)?.call(0, &request)?;
    let rows = answer.responses.iter().flat_map(|it| &it.partitions).map(|it| named(it.error_code));
    Ok(format!("{} {:?}", named(answer.error_code), Vec::from_iter(rows)))
}

fn delete(admin: &Admin, group: &str, topic: &str) -> Result<String> {
    let topic = DeleteShareGroupOffsetsRequestTopic::default().with_topic_name(name(topic));
    let request = DeleteShareGroupOffsetsRequest::default()
        .with_group_id(name(group))
        .with_topics(vec![topic]);
    let answer = admin.connect(1)?.call(0, &request)?;
    Ok(format!(
        "{} {:?}",
        named(answer.error_code),
        Vec::from_iter(answer.responses.iter().map(|it| named(it.error_code)))
    ))
}

fn converse(cluster: Subject) -> Result<Vec<String>> {
    let (admin, mut said) = (cluster.admin(), Vec::new());
    let mut note =
        |question: &str, answer: Result<String>| said.push(format!("{question}: {answer:?}"));
    configure(&admin, (GROUP_RESOURCE, GROUP), &[("share.auto.offset.reset", "earliest")])?;
    admin.create_topic("jobs", 1)?;
    admin.create_topic("others", 1)?;
    for records in [4, 4, 5] {
        admin.connect(1)?.call(9, &produce("jobs", &batch(records).finish()))?;
    }
    retry(|| beat(&admin, 0)?.then_some(()).context("nothing is assigned"))?;
    let (mut ann, mut bob) = (Member::new(&admin, "ann")?, Member::new(&admin, "bob")?);
    let with_acknowledgement = |it: &mut ShareFetchRequest| {
        let batch = share_fetch_request::AcknowledgementBatch::default()
            .with_acknowledge_types(vec![ACCEPT]);
        it.topics[0].partitions[0].acknowledgement_batches.push(batch);
    };

    note("before any fetch", describe(&admin, GROUP, "jobs"));
    note("no session", ann.fetch_with(|it| it.share_session_epoch = 1));
    note("closing no session", ann.fetch_with(|it| it.share_session_epoch = -1));
    note("opening with an acknowledgement", ann.fetch_with(with_acknowledgement));
    note("opening by ShareAcknowledge", ann.acknowledge(&[]));
    note("no group", ann.fetch_with(|it| it.group_id = None));
    note("no member", ann.fetch_with(|it| it.member_id = Some(name(""))));
    note("a long member id", ann.fetch_with(|it| it.member_id = Some(name(&"m".repeat(37)))));
    note("whole batches", ann.acquire());
    note("a later epoch", ann.fetch_with(|it| it.share_session_epoch += 5));
    bob.fetch.share_acquire_mode = 1;
    note("an exact limit", bob.acquire());
    let refused: [&[Range]; 9] = [
        &[(2, 3, &[ACCEPT]), (0, 1, &[ACCEPT])],
        &[(3, 2, &[ACCEPT])],
        &[(0, 3, &[ACCEPT, ACCEPT])],
        &[(0, 3, &[])],
        &[(0, 3, &[9])],
        &[(0, 3, &[RENEW])],
        &[(0, 3, &[ACCEPT]), (8, 8, &[ACCEPT])],
        &[(7, 100, &[ACCEPT])],
        &[(100, 101, &[ACCEPT])],
    ];
    refused.into_iter().for_each(|it| note(&format!("{it:?}"), ann.acknowledge(it)));
    note(
        "another partition",
        ann.acknowledge_with(&[(0, 0, &[ACCEPT])], |it| {
            it.topics[0].partitions[0].partition_index = 7
        }),
    );
    note("renewing", ann.acknowledge_with(&[(0, 3, &[RENEW])], |it| it.is_renew_ack = true));
    note("each kind", ann.acknowledge(&[(0, 3, &[ACCEPT, REJECT, RELEASE, ACCEPT])]));
    note("again, before the start", ann.acknowledge(&[(0, 1, &[ACCEPT])]));
    note("again, after the start", ann.acknowledge(&[(3, 3, &[ACCEPT])]));
    bob.fetch.max_records = 1;
    note("the released one", bob.acquire());
    note("closing", ann.acknowledge_with(&[(4, 4, &[ACCEPT])], |it| it.share_session_epoch = -1));
    bob.fetch.max_records = 3;
    note("what that released", bob.acquire());
    note("renewing with limits", bob.fetch_with(|it| it.is_renew_ack = true));
    note("accepting the rest", bob.acknowledge(&[(2, 2, &[ACCEPT]), (5, 12, &[ACCEPT])]));
    note("closing by ShareFetch", bob.fetch_with(|it| it.share_session_epoch = -1));

    note("resetting with a member", reset(&admin, "jobs", 0, 3));
    note("deleting with a member", delete(&admin, GROUP, "jobs"));
    beat(&admin, -1)?;
    note("resetting", reset(&admin, "jobs", 0, 10));
    note("after the reset", describe(&admin, GROUP, "jobs"));
    note("resetting no topic", reset(&admin, "nowhere", 0, 3));
    note("resetting no partition", reset(&admin, "jobs", 5, 3));
    for (group, topic) in
        [(GROUP, "others"), (GROUP, "nowhere"), ("nobody", "jobs"), (GROUP, "jobs")]
    {
        note(&format!("deleting {topic} of {group}"), delete(&admin, group, topic));
        note(&format!("describing {topic} of {group}"), describe(&admin, group, topic));
    }
    cluster.finish().map(|()| said)
}

#[test]
fn are_kafkas() -> Result<()> {
    let theirs = converse(Subject::kafka_with_share_groups(1)?)?;
    let ours = converse(Subject::start_with_share_groups(1)?)?;
    let differences =
        Vec::from_iter(ours.iter().zip(&theirs).filter(|(ours, theirs)| ours != theirs));
    ensure!(differences.is_empty(), "ours and Kafka's: {differences:#?}\nof {theirs:#?}");
    Ok(())
}
