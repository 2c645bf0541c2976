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
use crate::late::table::{Action, Conflict, Proven, look_up};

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
        let client = (header.client_id.as_deref(), &sender.user.name);
        cx.late_mut().note_request(connection, (client, sender.client), now);
    }
    let may = |operation, group: &str| rights.check(operation, Resource::Group(group)).is_ok();
    let own = || cx.late().of(connection).expect("the connection is open");
    // Its own client may have repeated it. One that repeats it unseen needs no benefit of the doubt.
    let is_doubted = |deletion: Subject| {
        cx.late().was_repeated(own(), deletion) || sender.profile.repeats_unseen && own().has_idled
    };
    // A deletion names its subject only loosely, so whatever has come before it may be newer.
    let of_deletion = |undoes| if undoes { Conflict::Undoes } else { Conflict::Overtaken(now) };
    let is_group_doubted = |it: &str| {
        may(Delete, it)
            && [Subject::GroupDeletion(it), Subject::OffsetDeletion(it)].into_iter().any(is_doubted)
    };
    let of_producer = |conflict| cx.late().decide(cx.view, id, false, conflict);
    let conflict = match body {
        Produce(it) => {
            let conflict = of_first_batches(cx, connection, (sender, header.version), it);
            return conflict.map_or(Action::Take, of_producer);
        }
        InitProducerId(it) if it.transactional_id.is_none() => return Action::Take,
        InitProducerId(_)
        | AddPartitionsToTxn(_)
        | AddOffsetsToTxn(_)
        | TxnOffsetCommit(_)
        | EndTxn(_) => {
            return of_producer(Conflict::None);
        }
        OffsetCommit(it) => {
            offset_commit::conflict(cx, (own(), sender.source), rights, header.version, it)
        }
        // A static member's late first try has no member id, and would fence the one that followed it.
        JoinGroup(it) if may(Read, &it.group_id) => {
            let member = it.group_instance_id.as_ref().unwrap_or(&it.member_id);
            return of_member(cx, connection, &it.group_id, member);
        }
        ConsumerGroupHeartbeat(it) if may(Read, &it.group_id) => {
            return of_member(cx, connection, &it.group_id, &it.member_id);
        }
        DeleteGroups(it) => of_deletion(it.groups_names.iter().any(|it| is_group_doubted(it))),
        OffsetDelete(it) => of_deletion(is_group_doubted(&it.group_id)),
        DeleteRecords(it) => of_deletion(open_ended(cx, own(), rights, it).any(is_doubted)),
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
        | AlterClientQuotas(_) => {
            cx.claim_client(connection);
            Conflict::None
        }
        _ => return Action::Take,
    };
    cx.late().decide(cx.view, id, true, conflict)
}

fn of_member(cx: &mut Context, connection: ConnectionId, group: &str, member: &str) -> Action {
    if member.is_empty() {
        return Action::Take;
    }
    let (now, member) = (cx.view.now(), Subject::Membership(group, member));
    look_up(cx.late_mut().note_member(connection, member, now), Proven::Opened)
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

/// The deletions that can take records which were written after they were sent.
fn open_ended<'a>(
    cx: &Context,
    own: &Evidence,
    rights: &Rights,
    request: &'a DeleteRecordsRequest,
) -> impl Iterator<Item = Subject<'a>> {
    let asked =
        request.topics.iter().flat_map(|it| it.partitions.iter().map(|row| (&it.name.0, row)));
    asked.filter_map(|(name, row)| {
        let found = cx
            .view
            .find_for(rights, Delete, &TopicRef::Name(name.clone()), row.partition_index)
            .ok()?;
        (row.offset == HIGH_WATERMARK || own.is_older_than_namesake(found.topic))
            .then_some(Subject::RecordDeletion(name, row.partition_index))
    })
}
