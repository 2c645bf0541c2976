//! Finds out, before a request is served, whether it [may be late](crate::late).
//!
//! # Invariant
//!
//! Each kind of request is named here, so a new one cannot go unguarded. It is judged whole, before any part of it
//! takes effect. No Produce, leave or acknowledgement is dropped only because its client has gone.

use std::time::Duration;

use hawser_access::Operation::{Delete, Read};
use hawser_access::{Resource, Rights};
use hawser_model::Sequence;
use hawser_protocol::kafka::messages::{DeleteRecordsRequest, DeleteTopicsRequest};
use hawser_protocol::kafka::{self, Request, RequestBody, TopicRef, produce};

use super::admin::delete_records::HIGH_WATERMARK;
use super::connections::Connection;
use super::context::Context;
use super::offset_commit;
use crate::event::{ConnectionId, Proof, RequestId};
use crate::late::ledger::Subject;
use crate::late::table::{Action, Conflict};
use crate::late::{Asker, CLOSURE_FOLLOWS_WITHIN, Evidence};

/// The epoch with which a ShareFetch opens a session.
const OPENING_EPOCH: i32 = 0;

/// What is known against a request.
enum Doubt<'a> {
    None,
    Producer(Conflict),
    /// Of a member that speaks for itself, or of a commit.
    Change(Asker, Conflict),
    /// A deletion or a reset. It names its subjects only loosely, so whatever has come before it may be newer.
    Deletion {
        subjects: Vec<Subject<'a>>,
        may_take_namesake: bool,
    },
    /// The controller knows who else has changed these, except for the deletions that found no topic.
    Metadata(Vec<Subject<'a>>),
}

/// Also returns what a probe must show. What only a coordinator or the controller can find is judged again there.
pub fn judge(
    cx: &mut Context,
    id: RequestId,
    (sender, rights): (&Connection, &Rights),
    request @ Request { header, body }: &Request,
) -> (Action, Proof) {
    let (view, connection, now) = (cx.view, id.connection, cx.view.now());
    if !matches!(body, RequestBody::Produce(_) | RequestBody::Fetch(_)) {
        cx.late_mut().note_request(connection, header.client_id.as_deref(), now);
    }
    let soon = Proof::StaysOpen(CLOSURE_FOLLOWS_WITHIN);
    let (subjects, may_take_namesake, least) = match doubt(cx, id, (sender, rights), request) {
        Doubt::None => return (Action::Take, soon),
        Doubt::Producer(conflict) => {
            let is_end = matches!(body, RequestBody::EndTxn(_));
            let proof = if is_end { soon } else { Proof::Acknowledged };
            return (cx.late().decide(view, id, Asker::Producer, conflict), proof);
        }
        Doubt::Change(asker, conflict) => {
            return (cx.late().decide(view, id, asker, conflict), soon);
        }
        Doubt::Deletion { subjects, may_take_namesake } => {
            (subjects, may_take_namesake, Conflict::Overtaken(now))
        }
        Doubt::Metadata(subjects) => (subjects, false, Conflict::None),
    };
    let (late, own) = (cx.late(), evidence(cx, connection));
    let is_missing = |it: &Subject| match it {
        Subject::TopicDeletion(name) => view.cluster.topic_named(name).is_none(),
        _ => false,
    };
    let is_repeated =
        subjects.iter().any(|it| !is_missing(it) && late.repeated_at(own, *it).is_some());
    let asker = if subjects.is_empty() { Asker::Feels } else { admin(sender) };
    let conflict = match (is_repeated, asker) {
        (true, Asker::RepeatsUnseen) => Conflict::Undoes,
        (true, _) => Conflict::Overtaken(now),
        (false, _) => least,
    };
    let action = late.decide(view, id, asker, conflict);
    let patience = own.patience(timeout_of(body)).filter(|_| is_repeated || may_take_namesake);
    match action {
        Action::Take => {
            for it in subjects {
                match it {
                    Subject::TopicDeletion(_) if !is_missing(&it) => cx.late_mut().forget(it),
                    _ => cx.late_mut().note_change(connection, it, now),
                }
            }
        }
        Action::Probe if patience.is_some() => cx.late_mut().note_patience(connection, view),
        Action::Probe | Action::Refuse => {}
    }
    (action, patience.map_or(soon, Proof::StaysOpen))
}

fn doubt<'a>(
    cx: &mut Context,
    id @ RequestId { connection, .. }: RequestId,
    (sender, rights): (&Connection, &Rights),
    Request { header, body }: &'a Request,
) -> Doubt<'a> {
    use RequestBody::*;
    let now = cx.view.now();
    let may = |operation, group: &str| rights.allows(operation, Resource::Group(group));
    let deletion = |subjects| Doubt::Deletion { subjects, may_take_namesake: false };
    let reset = |operation, group: &'a str| may(operation, group).then_some(Subject::Reset(group));
    let of_member = |conflict| match conflict {
        Conflict::None => Doubt::None,
        _ => Doubt::Change(Asker::Feels, conflict),
    };
    let speaks = |cx: &mut Context, group: &str, member: &str| {
        let is_known = !member.is_empty() && may(Read, group);
        let note =
            || cx.late_mut().note_member(connection, Subject::Membership(group, member), now);
        of_member(is_known.then(note).unwrap_or(Conflict::None))
    };
    let replaces = |cx: &Context, group: &str, instance: &str| {
        let at =
            cx.late().repeated_at(evidence(cx, connection), Subject::Instance(group, instance));
        at.filter(|_| may(Read, group)).map_or(Conflict::None, Conflict::Overtaken)
    };
    match body {
        Produce(it) => of_first_batches(cx, connection, (sender, header.version), it)
            .map_or(Doubt::None, Doubt::Producer),
        InitProducerId(it) if it.transactional_id.is_none() => Doubt::None,
        InitProducerId(_)
        | AddPartitionsToTxn(_)
        | AddOffsetsToTxn(_)
        | TxnOffsetCommit(_)
        | EndTxn(_) => Doubt::Producer(Conflict::None),
        WriteTxnMarkers(_) => deletion(Vec::new()),

        OffsetCommit(it) => {
            let asker = if it.member_id.is_empty() { admin(sender) } else { Asker::Feels };
            let own = (evidence(cx, connection), sender.source, sender.profile.follows_coordinator);
            Doubt::Change(asker, offset_commit::conflict(cx, own, rights, header.version, it))
        }
        // A static member's late first try has no member id, and would fence the one that followed it.
        JoinGroup(it) => match it.group_instance_id.as_ref().filter(|_| it.member_id.is_empty()) {
            Some(instance) => {
                let doubt = of_member(replaces(cx, &it.group_id, instance));
                let is_taken = match doubt {
                    Doubt::Change(asker, conflict) => {
                        cx.late().decide(cx.view, id, asker, conflict) == Action::Take
                    }
                    _ => may(Read, &it.group_id),
                };
                if is_taken {
                    cx.late_mut().note_change(
                        connection,
                        Subject::Instance(&it.group_id, instance),
                        now,
                    );
                }
                doubt
            }
            None => speaks(cx, &it.group_id, &it.member_id),
        },
        // Only an operator names a member by its instance id alone.
        LeaveGroup(it) => {
            let removed = it.members.iter().filter(|it| it.member_id.is_empty());
            let instances = removed.filter_map(|it| it.group_instance_id.as_ref());
            let conflicts = instances.map(|instance| replaces(cx, &it.group_id, instance));
            of_member(conflicts.fold(Conflict::None, Conflict::max))
        }
        ConsumerGroupHeartbeat(it) => speaks(cx, &it.group_id, &it.member_id),
        ShareGroupHeartbeat(it) => speaks(cx, &it.group_id, &it.member_id),
        ShareFetch(it) => match it.group_id.as_ref().zip(it.member_id.as_ref()) {
            Some((group, member))
                if it.share_session_epoch == OPENING_EPOCH && may(Read, group) =>
            {
                let session = Subject::ShareSession(group, member);
                of_member(cx.late_mut().note_member(connection, session, now))
            }
            named => of_session(cx, connection, named.map(|it| (it.0.as_str(), it.1.as_str()))),
        },
        ShareAcknowledge(it) => {
            let named = it.group_id.as_ref().zip(it.member_id.as_ref());
            of_session(cx, connection, named.map(|it| (it.0.as_str(), it.1.as_str())))
        }

        DeleteGroups(it) => {
            deletion(it.groups_names.iter().filter_map(|it| reset(Delete, it)).collect())
        }
        OffsetDelete(it) => deletion(Vec::from_iter(reset(Delete, &it.group_id))),
        AlterShareGroupOffsets(it) => deletion(Vec::from_iter(reset(Read, &it.group_id))),
        DeleteShareGroupOffsets(it) => deletion(Vec::from_iter(reset(Delete, &it.group_id))),
        DeleteRecords(it) => of_purge(cx, evidence(cx, connection), rights, it),
        DeleteTopics(it) => Doubt::Metadata(named_topics(rights, it).collect()),
        CreateTopics(_)
        | CreatePartitions(_)
        | AlterConfigs(_)
        | IncrementalAlterConfigs(_)
        | AlterReplicaLogDirs(_)
        | ElectLeaders(_)
        | AlterPartitionReassignments(_)
        | CreateAcls(_)
        | DeleteAcls(_)
        | AlterUserScramCredentials(_)
        | AlterClientQuotas(_) => Doubt::Metadata(Vec::new()),

        // Its client waits for the answer before it commits, so that commit needs no probe, whose byte can crash KafkaJS.
        SyncGroup(_) => {
            cx.late_mut().note_greeting(connection);
            Doubt::None
        }
        // A generation guards the first, and the controller judges the topics that Metadata creates.
        Heartbeat(_) | Metadata(_) => Doubt::None,
        // These change nothing.
        Fetch(_)
        | FindCoordinator(_)
        | ApiVersions(_)
        | SaslHandshake(_)
        | SaslAuthenticate(_)
        | ListOffsets(_)
        | OffsetForLeaderEpoch(_)
        | OffsetFetch(_)
        | ListGroups(_)
        | DescribeGroups(_)
        | ConsumerGroupDescribe(_)
        | ShareGroupDescribe(_)
        | DescribeShareGroupOffsets(_)
        | ListTransactions(_)
        | DescribeTransactions(_)
        | DescribeProducers(_)
        | DescribeCluster(_)
        | DescribeLogDirs(_)
        | DescribeTopicPartitions(_)
        | ListConfigResources(_)
        | DescribeConfigs(_)
        | ListPartitionReassignments(_)
        | DescribeAcls(_)
        | DescribeUserScramCredentials(_)
        | DescribeQuorum(_)
        | DescribeClientQuotas(_) => Doubt::None,
    }
}

fn evidence<'a>(cx: &'a Context, connection: ConnectionId) -> &'a Evidence {
    cx.late().of(connection).expect("the connection is open")
}

fn admin(sender: &Connection) -> Asker {
    if sender.profile.repeats_unseen { Asker::RepeatsUnseen } else { Asker::Feels }
}

/// How long its client waits, if a request that can destroy records says so.
pub fn timeout_of(request: &RequestBody) -> Option<Duration> {
    let millis = match request {
        RequestBody::DeleteTopics(it) => it.timeout_ms,
        RequestBody::DeleteRecords(it) => it.timeout_ms,
        _ => 0,
    };
    (millis > 0).then(|| kafka::timeout(millis))
}

/// Its member has opened the session anew on a newer connection, so this request is of the earlier session.
fn of_session(cx: &Context, on: ConnectionId, named: Option<(&str, &str)>) -> Doubt<'static> {
    match named.is_some_and(|it| cx.late().has_left(on, Subject::ShareSession(it.0, it.1))) {
        true => Doubt::Change(Asker::Feels, Conflict::Undoes),
        false => Doubt::None,
    }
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

/// Its subjects are the deletions that can take records which were written after they were sent.
fn of_purge<'a>(
    cx: &Context,
    own: &Evidence,
    rights: &Rights,
    request: &'a DeleteRecordsRequest,
) -> Doubt<'a> {
    let (mut subjects, mut may_take_namesake) = (Vec::new(), false);
    for topic in &request.topics {
        let name = TopicRef::Name(topic.name.0.clone());
        for row in &topic.partitions {
            if let Ok(found) = cx.view.find_for(rights, Delete, &name, row.partition_index)
                && (row.offset == HIGH_WATERMARK || own.is_older_than_namesake(found.topic))
            {
                subjects.push(Subject::RecordDeletion(&topic.name, row.partition_index));
                may_take_namesake |= own.may_destroy_namesake(found.topic);
            }
        }
    }
    Doubt::Deletion { subjects, may_take_namesake }
}

/// An id cannot mean a later topic.
fn named_topics<'a>(
    rights: &Rights,
    request: &'a DeleteTopicsRequest,
) -> impl Iterator<Item = Subject<'a>> {
    let names = request.topic_names.iter().chain(request.topics.iter().flat_map(|it| &it.name));
    let permitted = names.filter(|it| rights.demand_of_topic_or_cluster(Delete, it).is_ok());
    permitted.map(|it| Subject::TopicDeletion(it))
}
