//! Finds out, before a request is served, whether it [may be late](crate::late).

use hawser_access::Operation::{Delete, Read};
use hawser_access::{Resource, Rights};
use hawser_model::Sequence;
use hawser_protocol::kafka::messages::DeleteRecordsRequest;
use hawser_protocol::kafka::{Request, RequestBody, TopicRef, produce};

use super::admin::delete_records::HIGH_WATERMARK;
use super::connections::Connection;
use super::context::Context;
use super::offset_commit;
use crate::event::{ConnectionId, RequestId};
use crate::late::Evidence;
use crate::late::ledger::Subject;
use crate::late::table::{Action, Conflict, Work};

/// What only a coordinator or the controller can find is judged again there.
pub fn judge(
    cx: &mut Context,
    id: RequestId,
    (sender, rights): (&Connection, &Rights),
    Request { header, body }: &Request,
) -> Action {
    use RequestBody::*;
    let (connection, now) = (id.connection, cx.view.now());
    if !matches!(body, Produce(_) | Fetch(_)) {
        cx.late_mut().note_request(
            connection,
            (header.client_id.as_deref(), &sender.user.name),
            now,
        );
    }
    let may = |operation, group: &str| rights.check(operation, Resource::Group(group)).is_ok();
    let own = || cx.late().of(connection).expect("the connection is open");
    // A deletion names its subject only loosely, so whatever has come before it may be newer.
    let of_groups = |groups: &mut dyn Iterator<Item = &str>| {
        let subjects = |it| [Subject::GroupDeletion(it), Subject::OffsetDeletion(it)];
        let mut subjects = groups.filter(|it| may(Delete, it)).flat_map(subjects);
        let is_repeated = subjects.any(|it| cx.late().was_repeated(own(), it));
        if is_repeated { Conflict::Undoes } else { Conflict::Overtaken(now) }
    };
    let (work, conflict) = match body {
        Produce(it) => match of_first_batches(cx, connection, (sender, header.version), it) {
            Some(conflict) => (Work::Producing, conflict),
            None => return Action::Take,
        },
        InitProducerId(it) if it.transactional_id.is_some() => (Work::Producing, Conflict::None),
        AddPartitionsToTxn(_) | AddOffsetsToTxn(_) | TxnOffsetCommit(_) | EndTxn(_) => {
            (Work::Producing, Conflict::None)
        }
        OffsetCommit(it) => {
            let sender = (own(), sender.source);
            (Work::Changing, offset_commit::conflict(cx, sender, rights, header.version, it))
        }
        // A static member's late first try has no member id, and would fence the one that followed it.
        JoinGroup(it) if may(Read, &it.group_id) => {
            let member = it.group_instance_id.as_ref().unwrap_or(&it.member_id);
            return of_member(cx, connection, &it.group_id, member);
        }
        ConsumerGroupHeartbeat(it) if may(Read, &it.group_id) => {
            return of_member(cx, connection, &it.group_id, &it.member_id);
        }
        DeleteGroups(it) => {
            (Work::Changing, of_groups(&mut it.groups_names.iter().map(|it| it.as_str())))
        }
        OffsetDelete(it) => (Work::Changing, of_groups(&mut [it.group_id.as_str()].into_iter())),
        DeleteRecords(it) if has_repeated(cx, own(), rights, it) => {
            (Work::Changing, Conflict::Undoes)
        }
        DeleteRecords(_) => (Work::Changing, Conflict::Overtaken(now)),
        CreateTopics(_)
        | DeleteTopics(_)
        | CreatePartitions(_)
        | AlterConfigs(_)
        | IncrementalAlterConfigs(_)
        | AlterReplicaLogDirs(_)
        | ElectLeaders(_)
        | AlterPartitionReassignments(_)
        | CreateAcls(_)
        | DeleteAcls(_)
        | AlterUserScramCredentials(_)
        | AlterClientQuotas(_) => (Work::Changing, Conflict::None),
        _ => return Action::Take,
    };
    // A write may yet be refused by a closure, which would crash KafkaJS behind a probe's byte.
    let may_be_first = id.serial == 0 || work == Work::Changing;
    cx.late().decide(cx.view, (connection, may_be_first), work, conflict)
}

fn of_member(cx: &mut Context, connection: ConnectionId, group: &str, member: &str) -> Action {
    if member.is_empty() {
        return Action::Take;
    }
    let (view, member) = (cx.view, Subject::Membership(group, member));
    let conflict = cx.late_mut().note_member(connection, member, view.now());
    cx.late().decide(view, (connection, false), Work::Changing, conflict)
}

/// A re-created topic takes a later sequence only once that is repeated. But sequence 0 is due there, even
/// if it was sent to the deleted one, and so is any of a client that has only one batch in flight.
///
/// `None` if no batch can be late. In transactions v2 the epoch shows that.
fn of_first_batches(
    cx: &Context,
    connection: ConnectionId,
    (sender, version): (&Connection, i16),
    request: &produce::Request,
) -> Option<Conflict> {
    let is_transactional = request.transactional_id.is_some();
    if request.acks == 0 || is_transactional && version >= produce::TRANSACTIONS_V2_VERSION {
        return None;
    }
    let conflicts = request.partitions.iter().filter_map(|it| {
        let stamp = it.batch.as_ref().ok()?.contents.producer?;
        let is_due = stamp.sequence == Some(Sequence::ZERO) || sender.profile.writes_one_at_a_time;
        let topic = is_due.then(|| cx.view.find_topic(&it.topic))?.ok()?;
        let is_older = cx.view.cluster.reused_names().may_predate(stamp.id, topic.recreation?);
        let own = cx.late().of(connection).filter(|_| is_older)?;
        Some(own.conflict_with_namesake(topic, cx.view.now()))
    });
    conflicts.max().or(is_transactional.then_some(Conflict::None))
}

/// Whether another connection has deleted there too, and it can take records that were written after that.
fn has_repeated(
    cx: &Context,
    own: &Evidence,
    rights: &Rights,
    request: &DeleteRecordsRequest,
) -> bool {
    request.topics.iter().any(|topic| {
        let name = TopicRef::Name(topic.name.0.clone());
        topic.partitions.iter().any(|it| {
            let found = cx.view.find_for(rights, Delete, &name, it.partition_index);
            found.is_ok_and(|found| {
                it.offset == HIGH_WATERMARK || own.is_older_than_namesake(found.topic)
            }) && cx
                .late()
                .was_repeated(own, Subject::RecordDeletion(&topic.name, it.partition_index))
        })
    })
}
