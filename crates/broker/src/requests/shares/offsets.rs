//! DescribeShareGroupOffsets, AlterShareGroupOffsets and DeleteShareGroupOffsets, at the group's coordinator.
//!
//! The coordinator has each partition's state. For the lag it asks the partition's leader where the log ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_access::Operation::{Delete, Describe, Read};
use hawser_access::{Resource, Rights};
use hawser_coordinator::groups::ShareProgress;
use hawser_coordinator::{Context as ShardContext, Groups};
use hawser_model::{Offset, PartitionId};
use hawser_protocol::kafka::messages::alter_share_group_offsets_response::{
    AlterShareGroupOffsetsResponsePartition as AlteredPartition,
    AlterShareGroupOffsetsResponseTopic as AlteredTopic,
};
use hawser_protocol::kafka::messages::delete_share_group_offsets_response::DeleteShareGroupOffsetsResponseTopic as DeletedTopic;
use hawser_protocol::kafka::messages::describe_share_group_offsets_request::DescribeShareGroupOffsetsRequestGroup as AskedGroup;
use hawser_protocol::kafka::messages::describe_share_group_offsets_response::{
    DescribeShareGroupOffsetsResponseGroup as DescribedGroup,
    DescribeShareGroupOffsetsResponsePartition as DescribedPartition,
    DescribeShareGroupOffsetsResponseTopic as DescribedTopic,
};
use hawser_protocol::kafka::messages::{
    AlterShareGroupOffsetsRequest, AlterShareGroupOffsetsResponse, DeleteShareGroupOffsetsRequest,
    DeleteShareGroupOffsetsResponse, DescribeShareGroupOffsetsRequest,
    DescribeShareGroupOffsetsResponse, GroupId, TopicName,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes, TopicRef};
use hawser_protocol::peer::control::AskId;
use hawser_protocol::peer::share::Request;
use hawser_share::Snapshot;

use super::Shares;
use crate::coordinators::Intent;
use crate::outbox::{Outbox, Timer};
use crate::requests::context::{Context, Progress};
use crate::requests::wire::{code_of, distinct, text, user_of};
use crate::view::View;
use crate::waiter::{Outcome, RequestItem, ShareTask};

const LAG_VERSION: i16 = 1;
/// A lag is unknown if its partition's leader has not answered by then.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(3);

/// The questions to leaders about their logs' bounds that have no answer yet.
#[derive(Default)]
pub struct Inquiries {
    open: BTreeMap<u64, (RequestItem, Timer)>,
    last_serial: u64,
}

impl Inquiries {
    /// Returns false, and begins no wait, if the partition has no leader.
    fn ask(&mut self, cx: &mut Context, place: usize, partition: PartitionId) -> bool {
        let Some(leader) = cx.view.leader_of(partition) else { return false };
        self.last_serial += 1;
        let (id, due) = (
            AskId { boot: cx.view.config.boot, serial: self.last_serial },
            cx.view.now() + INQUIRY_TIMEOUT,
        );
        cx.out().send(leader, Request::Bounds { id, partition }.into());
        let timer = cx.out().set_timer(due, ShareTask::EndInquiry(id.serial));
        self.open.insert(id.serial, (cx.begin_wait(place), timer));
        true
    }

    pub fn end(&mut self, out: &mut Outbox, serial: u64, bounds: Option<(Offset, Offset)>) {
        if let Some((waiter, timer)) = self.open.remove(&serial) {
            out.cancel(Some(timer));
            out.wake(waiter, Outcome::Bounds(bounds));
        }
    }
}

/// A DescribeShareGroupOffsets that is under way.
#[derive(Debug)]
pub struct Description {
    groups: Vec<DescribedGroup>,
    /// For each inquiry, the rows that wait for it: the places of their group, topic and partition in the response, and
    /// their state.
    lags: Vec<Vec<([usize; 3], Snapshot)>>,
}

impl Description {
    pub fn begin(
        cx: &mut Context,
        shares: &mut Shares,
        rights: &Rights,
        version: i16,
        request: DescribeShareGroupOffsetsRequest,
    ) -> Progress<Self> {
        let mut it = Self { groups: Vec::new(), lags: Vec::new() };
        let mut inquiries = BTreeMap::new();
        for (place, asked) in
            distinct(request.groups, |it| it.group_id.clone()).into_iter().enumerate()
        {
            let id = &asked.group_id;
            let look = |groups: &mut Groups, context: &mut ShardContext| {
                groups.share_progress(context, id)
            };
            let found = (rights.check(Describe, Resource::Group(id)))
                .and_then(|()| cx.call_coordinator(place, id, Intent::Read, look));
            let group = refusal(id.clone(), code_of(&found));
            let Ok(found) = found else {
                it.groups.push(group);
                continue;
            };
            let mut found = BTreeMap::from_iter(found.into_iter().map(|it| (it.partition, it)));
            let mut topics = Vec::new();
            for (name, indexes) in wanted(cx.view, rights, asked, &found) {
                let allowed = rights.check(Describe, Resource::Topic(&name));
                let topic = cx.view.cluster.topic_named(&name).filter(|_| allowed.is_ok());
                let mut rows = Vec::new();
                for index in indexes {
                    let id =
                        topic.map(|it| PartitionId { topic: it.id, index: index.cast_unsigned() });
                    let progress = id.and_then(|it| found.remove(&it));
                    let mut row = DescribedPartition::default()
                        .with_partition_index(index)
                        .with_start_offset(-1);
                    row.error_code = code_of(&allowed);
                    if let Some(progress) = progress
                        && let (
                            Some(start),
                            ShareProgress {
                                partition, snapshot: Some(snapshot), leader_epoch, ..
                            },
                        ) = (progress.start(), progress)
                    {
                        (row.start_offset, row.leader_epoch) =
                            (start.to_wire(), leader_epoch.to_wire());
                        let inquiry = *inquiries.entry(partition).or_insert_with(|| {
                            let is_asked = version >= LAG_VERSION
                                && shares.bounds.ask(cx, it.lags.len(), partition);
                            it.lags.extend(is_asked.then(Vec::new));
                            is_asked.then(|| it.lags.len() - 1)
                        });
                        if let Some(inquiry) = inquiry {
                            it.lags[inquiry].push(([place, topics.len(), rows.len()], snapshot));
                        }
                    }
                    rows.push(row);
                }
                let described = DescribedTopic::default()
                    .with_topic_name(TopicName(name))
                    .with_partitions(rows);
                topics.push(described.with_topic_id(
                    topic.map(|it| cx.view.cluster.uuid_of(it.id)).unwrap_or_default(),
                ));
            }
            it.groups.push(group.with_topics(topics));
        }
        it.complete(cx)
    }

    pub fn resume(mut self, cx: &mut Context, place: usize, outcome: Outcome) -> Progress<Self> {
        match outcome {
            Outcome::Released(Err(code)) => {
                self.groups[place] = refusal(self.groups[place].group_id.clone(), code.code())
            }
            Outcome::Bounds(Some((start, end))) => {
                for ([group, topic, row], snapshot) in &self.lags[place] {
                    if let Some(topic) = self.groups[*group].topics.get_mut(*topic) {
                        topic.partitions[*row].lag =
                            snapshot.lag(start, end).try_into().unwrap_or(i64::MAX);
                    }
                }
            }
            _ => {}
        }
        self.complete(cx)
    }

    fn complete(self, cx: &Context) -> Progress<Self> {
        cx.complete(self, |it| DescribeShareGroupOffsetsResponse::default().with_groups(it.groups))
    }
}

fn refusal(group: GroupId, code: i16) -> DescribedGroup {
    DescribedGroup::default().with_group_id(group).with_error_code(code)
}

/// The partitions that are asked for, each once. If none is named, all those of the group that the client may see.
fn wanted(
    view: &View,
    rights: &Rights,
    asked: AskedGroup,
    found: &BTreeMap<PartitionId, ShareProgress>,
) -> BTreeMap<StrBytes, BTreeSet<i32>> {
    let mut wanted = BTreeMap::<_, BTreeSet<_>>::new();
    for id in found.keys().filter(|_| asked.topics.is_none()) {
        let topic = view
            .cluster
            .topic(id.topic)
            .filter(|it| rights.allows(Describe, Resource::Topic(&it.name)));
        topic.into_iter().for_each(|it| {
            _ = wanted.entry(text(&*it.name)).or_default().insert(id.index.cast_signed())
        });
    }
    for topic in asked.topics.into_iter().flatten() {
        wanted.entry(topic.topic_name.0).or_default().extend(topic.partitions);
    }
    wanted
}

pub fn alter_offsets(
    cx: &mut Context,
    rights: &Rights,
    request: AlterShareGroupOffsetsRequest,
) -> AlterShareGroupOffsetsResponse {
    let (AlterShareGroupOffsetsRequest { group_id, topics, .. }, mut starts) =
        (request, BTreeMap::new());
    let topics = topics.into_iter().map(|asked| {
        let name = TopicRef::Name(asked.topic_name.0.clone());
        let rows = asked.partitions.iter().map(|it| {
            let result =
                cx.view.find_for(rights, Read, &name, it.partition_index).and_then(|named| {
                    starts.insert(
                        named.id,
                        Offset::from_wire(it.start_offset).ok_or(ErrorCode::OffsetOutOfRange)?,
                    );
                    Ok(())
                });
            AlteredPartition::default()
                .with_partition_index(it.partition_index)
                .with_error_code(code_of(&result))
        });
        let topic =
            cx.view.check_topic(rights, Read, &name).and_then(|()| cx.view.find_topic(&name));
        let altered = AlteredTopic::default().with_partitions(rows.collect());
        altered
            .with_topic_id(topic.map(|it| cx.view.cluster.uuid_of(it.id)).unwrap_or_default())
            .with_topic_name(asked.topic_name)
    });
    let topics = topics.collect();
    let reset = |groups: &mut Groups, context: &mut ShardContext| {
        context.user = user_of(rights);
        groups.reset_shares(context, &group_id, &starts)
    };
    (rights.check(Read, Resource::Group(&group_id)))
        .and_then(|()| cx.call_coordinator(0, &group_id, Intent::Write, reset))
        .map_or_else(refuse_alteration, |()| {
            AlterShareGroupOffsetsResponse::default().with_responses(topics)
        })
}

pub fn refuse_alteration(code: ErrorCode) -> AlterShareGroupOffsetsResponse {
    AlterShareGroupOffsetsResponse::default()
        .with_error_code(code.code())
        .with_error_message(explain(code))
}

pub fn delete_offsets(
    cx: &mut Context,
    rights: &Rights,
    request: DeleteShareGroupOffsetsRequest,
) -> DeleteShareGroupOffsetsResponse {
    let (DeleteShareGroupOffsetsRequest { group_id, topics, .. }, view) = (request, cx.view);
    let find = |name: &TopicName| {
        let name = TopicRef::Name(name.0.clone());
        view.check_topic(rights, Read, &name).and_then(|()| view.find_topic(&name))
    };
    let known = topics.iter().filter_map(|it| Some(find(&it.topic_name).ok()?.id)).collect();
    let delete = |groups: &mut Groups, context: &mut ShardContext| {
        groups.delete_shares(context, &group_id, known)
    };
    let deleted = (rights.check(Delete, Resource::Group(&group_id)))
        .and_then(|()| cx.call_coordinator(0, &group_id, Intent::Write, delete));
    deleted.map_or_else(refuse_deletion, |deleted| {
        let rows = topics.into_iter().map(|asked| {
            let row = match find(&asked.topic_name) {
                Ok(topic) if deleted.contains(&topic.id) => {
                    DeletedTopic::default().with_topic_id(view.cluster.uuid_of(topic.id))
                }
                Ok(topic) => DeletedTopic::default()
                    .with_topic_id(view.cluster.uuid_of(topic.id))
                    .with_error_code(ErrorCode::UnknownTopicOrPartition.code())
                    .with_error_message(Some("The group has no offsets in this topic.".into())),
                Err(code) => DeletedTopic::default().with_error_code(code.code()),
            };
            row.with_topic_name(asked.topic_name)
        });
        DeleteShareGroupOffsetsResponse::default().with_responses(rows.collect())
    })
}

pub fn refuse_deletion(code: ErrorCode) -> DeleteShareGroupOffsetsResponse {
    DeleteShareGroupOffsetsResponse::default()
        .with_error_code(code.code())
        .with_error_message(explain(code))
}

fn explain(code: ErrorCode) -> Option<StrBytes> {
    match code {
        ErrorCode::NonEmptyGroup => Some("The group is not empty. Stop its members first.".into()),
        ErrorCode::GroupIdNotFound => Some("There is no share group with this id.".into()),
        _ => None,
    }
}
