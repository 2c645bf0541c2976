//! Serves Kafka's requests, with a handler for each request or close family. Handlers only
//! translate; the replicas, the coordinators and the controller make the decisions.
//!
//! Each handler authorizes its request before it looks at anything else. It reaches the rest of the
//! broker through a [`Context`]. If it cannot respond yet, it returns its state, which waits in the
//! [`Purgatory`].

pub mod admin;
mod audit;
mod connections;
mod context;
mod describe_producers;
mod doubts;
mod fetch;
mod find_coordinator;
mod group_admin;
mod list_offsets;
mod listing;
mod membership;
mod metadata;
mod offset_commit;
mod offset_fetch;
mod offset_for_leader_epoch;
mod prefetching;
mod produce;
mod profile;
mod purgatory;
mod sasl;
mod share_calls;
mod share_membership;
mod shares;
#[cfg(test)]
mod tests;
mod transaction_admin;
mod transactions;
mod wire;
mod write_txn_markers;

use std::net::IpAddr;
use std::time::Duration;

use hawser_access::{Rights, User};
use hawser_model::{Instant, Map, Nonce, PartitionId};
use hawser_protocol::kafka::{
    Request, RequestBody, Response, api_versions, is_of_share_groups, refuse_if_misrouted,
};

use self::admin::{delete_records, describe_cluster, describe_log_dirs, list_config_resources};
pub use self::prefetching::written_by;
use crate::config::ListenerId;
use crate::event::{Caller, ConnectionId, Effect, Greeting, RequestId};
use crate::input::Event;
use crate::late::table::Action;
use crate::metrics::{Counters, WaitingRequests};
use crate::outbox::Outbox;
use crate::replicas::Replicas;
use crate::view::{Standing, View};
use crate::waiter::{Outcome, RequestItem, SessionKey, Waiter};
pub use admin::describe_configs::is_own_identity;
pub use admin::group_settings::check_group_change;
use connections::{Connection, Connections};
pub use context::Context;
use context::{Progress, respond};
use fetch::Fetches;
use purgatory::{Purgatory, Waiting};
use shares::Shares;

/// A client whose connection is younger than this has only just chosen this broker, perhaps because
/// it can reach no other. It is not sent elsewhere.
const NEW_CONNECTION_AGE: Duration = Duration::from_secs(1);

/// Unless its client asks for metadata, a connection is closed to make it do so only once it is
/// this old. That bounds the harm to its other work, and librdkafka then reconnects without waiting.
const OLD_CONNECTION_AGE: Duration = Duration::from_secs(10);

pub struct Requests {
    connections: Connections,
    /// The requests of each connection that is being probed or awaits a coordinator, in their order.
    parked: Map<ConnectionId, Vec<(RequestId, Request)>>,
    /// Until when each connection's first parked request awaits its coordinator.
    load_deadlines: Map<ConnectionId, Instant>,
    purgatory: Purgatory,
    producers: produce::Producers,
    fetches: Fetches,
    shares: Shares,
    metadata: metadata::Responder,
}

impl Requests {
    pub fn new(boot: Nonce) -> Self {
        let (connections, parked, purgatory, producers, shares, metadata) = Default::default();
        Self {
            connections,
            parked,
            load_deadlines: Map::default(),
            purgatory,
            producers,
            fetches: Fetches::new(boot),
            shares,
            metadata,
        }
    }

    pub fn connect(
        &mut self,
        connection: ConnectionId,
        client: (IpAddr, ListenerId),
        user: User,
        view: &View,
    ) {
        self.connections.open(connection, client, user, view);
        self.producers.connect(connection);
    }

    pub fn note_software(&mut self, connection: ConnectionId, greeting: &Greeting) {
        self.connections.note_software(connection, greeting);
    }

    pub fn disconnect(&mut self, out: &mut Outbox, connection: ConnectionId) {
        self.connections.close(connection);
        self.load_deadlines.remove(&connection);
        self.producers.disconnect(connection);
        fetch::close_sessions(out, &mut self.fetches, connection);
        self.shares.disconnect(out, connection);
    }

    /// The handover will set many lookups off, so clients that cannot lose one are sent away beforehand. So is
    /// KafkaJS's producer: it cannot connect again, and so looks the leaders up before it sends any part of its next `send`.
    pub fn begin_stop(&self, out: &mut Outbox) {
        self.connections
            .of(|it| it.profile.answers_before_closing || it.may_lose_refused_records)
            .for_each(|it| out.push(Effect::Close(it)));
    }

    /// While the broker's lease is in doubt, only the admin is served.
    pub fn doubt_rights(&mut self, is_in_doubt: bool) {
        self.connections.are_rights_in_doubt = is_in_doubt;
    }

    pub fn user_of(&self, connection: ConnectionId) -> Option<&User> {
        self.connections.user_of(connection)
    }

    pub fn prefetch_for(&self, view: &View, replicas: &Replicas, events: &[Event]) {
        prefetching::prefetch_for(&self.connections, view, replicas, events);
    }

    pub fn serve(&mut self, cx: &mut Context, id: RequestId, request: Request) {
        if let Some(parked) = self.parked.get_mut(&id.connection) {
            return parked.push((id, request));
        }
        // Responses leave in order, and a client that has lost its coordinator cannot commit until it
        // has this one. So it is not kept behind a Fetch that waits for records.
        if let RequestBody::FindCoordinator(_) = request.body {
            for key in self.fetches.sessions_of(id.connection) {
                self.answer_fetch(cx, key, false);
            }
        }
        if let RequestBody::ApiVersions(it) = &request.body {
            self.note_software(id.connection, &Greeting::new(it, request.header.version));
            cx.late_mut().note_greeting(id.connection);
        }
        self.connections.note_use(id.connection, &request);
        let reviewed =
            self.connections.review(id.connection, cx.view.cluster.access(), Some(&request.body));
        let reviewed = reviewed.filter(|(it, _)| !has_stayed_too_long(cx, it, &request.body));
        let is_served = !is_of_share_groups(request.header.key) || cx.view.serves_share_groups();
        let Some((sender, rights)) = reviewed.filter(|_| is_served) else {
            return self.purgatory.begin(cx, id, |_| respond(Response::HangUp));
        };
        if share_calls::awaits_load(cx, &mut self.load_deadlines, id, &rights, &request.body) {
            self.parked.insert(id.connection, vec![(id, request)]);
            return;
        }
        match doubts::judge(cx, id, (sender, &rights), &request) {
            (Action::Take, _) => {}
            (Action::Probe, proof) => {
                self.parked.insert(id.connection, vec![(id, request)]);
                return cx.out().probe(Caller::Kafka(id), proof, Waiter::Parked(id.connection));
            }
            (Action::Refuse, _) => {
                let response = match request.body {
                    RequestBody::OffsetCommit(it) if !sender.profile.hides_refused_commit => {
                        offset_commit::refusal_if_late(&it)
                    }
                    _ => Response::HangUp,
                };
                cx.out().push(Effect::Respond { id, response });
                return cx.out().push(Effect::Close(id.connection));
            }
        }
        let version = request.header.version;
        match request.body {
            RequestBody::Produce(request) => self.purgatory.begin(cx, id, |cx| {
                self.producers
                    .handle(
                        cx,
                        (sender.source, sender.profile, sender.listener),
                        (&sender.user, &rights),
                        version,
                        request,
                    )
                    .map(Waiting::Produce)
            }),
            RequestBody::Fetch(mut request) => {
                let reader = (sender.payer(), rights, sender.listener);
                if sender.profile.ignores_rack {
                    request.rack_id = Default::default();
                }
                // A session has one request at a time, so an earlier one is answered first.
                if let Some(key) = self.fetches.find(id.connection, request.session_id) {
                    self.answer_fetch(cx, key, false);
                }
                match fetch::handle(cx, &mut self.fetches, id, reader, version, request) {
                    Ok(Some(ready)) => self.answer_fetch(cx, ready, false),
                    Ok(None) => {}
                    Err(refusal) => self.purgatory.begin(cx, id, |_| respond(refusal)),
                }
            }
            RequestBody::ShareFetch(it) => {
                let call = shares::Call::fetch(id, (sender, &request.header), &it);
                self.serve_share_call(cx, &rights, call)
            }
            RequestBody::ShareAcknowledge(it) => {
                let call = shares::Call::acknowledge(id, (sender, &request.header), &it);
                self.serve_share_call(cx, &rights, call)
            }
            _ => self.purgatory.begin(cx, id, |cx| {
                handle(cx, (&mut self.metadata, &mut self.shares), sender, rights, request)
            }),
        }
    }

    /// Serves the requests that have waited for a probe or a coordinator, unless their client has gone.
    pub fn unpark(&mut self, cx: &mut Context, connection: ConnectionId, outcome: Outcome) {
        let (view, mut parked) = (cx.view, self.parked.remove(&connection).unwrap_or_default());
        match (outcome, parked.first().map(|it| &it.1.body)) {
            (Outcome::Due, _) => {}
            (Outcome::Probed(true), _) => cx.late_mut().note_proof(connection, view),
            // A leave may be behind it, and must still be served.
            (_, Some(RequestBody::OffsetCommit(it))) => {
                let response = offset_commit::refusal_if_late(it);
                cx.out().push(Effect::Respond { id: parked.remove(0).0, response });
                cx.out().push(Effect::Close(connection));
            }
            _ => self.connections.close(connection),
        }
        for (id, request) in parked {
            self.serve(cx, id, request);
        }
    }

    pub fn resume(&mut self, cx: &mut Context, item: RequestItem, outcome: Outcome) {
        use Waiting::*;
        let place = item.place;
        self.purgatory.resume(cx, item, |cx, waiting| match waiting {
            Produce(it) => self.producers.resume(cx, it, place, outcome).map(Produce),
            Fetch(it) => it.resume(cx, &mut self.fetches, place, outcome).map(Fetch),
            ListOffsets(it) => it.resume(cx, place, outcome).map(ListOffsets),
            OffsetForLeaderEpoch(it) => it.resume(cx, place, outcome).map(OffsetForLeaderEpoch),
            Metadata(it) => self.metadata.resume(cx, *it, outcome).map(Metadata),
            FindCoordinator(it) => it.resume(cx).map(FindCoordinator),
            Member(it) => it.resume(cx, outcome).map(Member),
            OffsetCommit(it) => it.resume(cx, outcome).map(OffsetCommit),
            OffsetFetch(it) => it.resume(cx, place, outcome).map(OffsetFetch),
            Transaction(it) => it.resume(cx, outcome).map(Transaction),
            Listing(it) => it.resume(cx, outcome).map(Listing),
            DeleteGroups(it) => it.resume(cx, place, outcome).map(DeleteGroups),
            DeleteRecords(it) => it.resume(cx, place, outcome).map(DeleteRecords),
            Aborts(it) => it.resume(cx, outcome).map(Aborts),
            Admin(it) => it.resume(cx, place, outcome).map(Admin),
            Share(it) => it.resume(cx, &mut self.shares, place, outcome).map(Share),
            ShareOffsets(it) => it.resume(cx, place, outcome).map(ShareOffsets),
            Held(mut response) => {
                purgatory::withdraw_if_unsafe(&mut response, place, outcome);
                cx.complete(response, |response| *response).map(Held)
            }
        });
    }

    pub fn wake_fetches(&mut self, partitions: impl Iterator<Item = PartitionId>) {
        match self.shares.is_idle() {
            true => self.fetches.wake(partitions),
            false => self.fetches.wake(partitions.inspect(|it| self.shares.wake(*it))),
        }
    }

    /// Answers the next woken fetch if it now finds enough records. Returns false if there is none.
    pub fn retry_woken_fetch(&mut self, cx: &mut Context) -> bool {
        let Some(key) = self.fetches.pop_woken() else { return self.settle_shares(cx) };
        if fetch::is_ready(cx, &mut self.fetches, key) {
            self.answer_fetch(cx, key, false);
        }
        true
    }

    pub fn time_out_fetch(&mut self, cx: &mut Context, key: SessionKey) {
        // A deposed leader that is cut off from the controller would otherwise return empty
        // responses for ever, and its consumers would never look for the new leader.
        self.answer_fetch(cx, key, cx.is_controller_unreachable());
    }

    fn answer_fetch(&mut self, cx: &mut Context, key: SessionKey, in_doubt: bool) {
        let Some(mut open) = self.fetches.session(key).open.take() else { return };
        let reviewed = self.connections.review(open.id.connection, cx.view.cluster.access(), None);
        let Some((_, rights)) = reviewed else {
            cx.out().cancel(open.timer);
            return self.purgatory.begin(cx, open.id, |_| respond(Response::HangUp));
        };
        open.reader.rights = rights;
        self.purgatory.begin(cx, open.id, |cx| {
            fetch::Answer::begin(cx, &mut self.fetches, key, open, in_doubt).map(Waiting::Fetch)
        });
    }

    pub fn forget_metadata_responses(&mut self, view: &View) {
        self.metadata.forget_responses(view);
    }

    pub fn dead_letter_obstacle(&self) -> Option<String> {
        self.shares.obstacle()
    }

    pub fn counters(&self) -> &Counters {
        self.producers.counters()
    }

    pub fn waiting(&self) -> WaitingRequests {
        let counts = self.purgatory.count();
        WaitingRequests {
            fetch: counts.fetch + self.fetches.open_requests() + self.shares.open_requests(),
            ..counts
        }
    }
}

/// Handles any request but Produce, the fetches and ShareAcknowledge.
fn handle(
    cx: &mut Context,
    (metadata, shares): (&mut metadata::Responder, &mut Shares),
    sender: &Connection,
    rights: Rights,
    request: Request,
) -> Progress<Waiting> {
    use RequestBody::*;
    let (header, version) = (&request.header, request.header.version);
    let Connection { source, profile, listener, .. } = *sender;
    if matches!(request.body, Metadata(_) | FindCoordinator(_)) && should_send_elsewhere(cx, sender)
    {
        if !profile.answers_before_closing {
            return respond(Response::HangUp);
        }
        cx.out().push(Effect::Close(ConnectionId(source.connection)));
    }
    audit::note(cx.view, sender, &rights, &request.body);
    match request.body {
        Produce(_) | Fetch(_) | ShareFetch(_) | ShareAcknowledge(_) => {
            unreachable!("these have handlers with state of their own")
        }
        Metadata(it) => metadata.handle(cx, rights, sender, header, it).map(Waiting::Metadata),
        FindCoordinator(it) => find_coordinator::handle(cx, rights, listener, version, it)
            .map(Waiting::FindCoordinator),
        ApiVersions(it) => respond(
            refuse_if_misrouted(&it, &cx.view.config.cluster, cx.view.config.id)
                .unwrap_or_else(|| api_versions(version, cx.view.serves_share_groups())),
        ),
        SaslHandshake(_) => respond(sasl::handshake()),
        SaslAuthenticate(_) => respond(sasl::authenticate()),
        ListOffsets(it) => list_offsets::handle(cx, &rights, version, it).map(Waiting::ListOffsets),
        OffsetForLeaderEpoch(it) => {
            offset_for_leader_epoch::handle(cx, &rights, it).map(Waiting::OffsetForLeaderEpoch)
        }

        JoinGroup(it) => membership::join(cx, &rights, sender, header, it).map(Waiting::Member),
        SyncGroup(it) => membership::sync(cx, &rights, it).map(Waiting::Member),
        Heartbeat(it) => membership::heartbeat(cx, &rights, it).map(Waiting::Member),
        LeaveGroup(it) => respond(membership::leave(cx, &rights, version, it)),
        ConsumerGroupHeartbeat(it) => {
            respond(membership::consumer_heartbeat(cx, &rights, sender, header, it))
        }
        OffsetCommit(it) => {
            offset_commit::handle(cx, sender, &rights, version, it).map(Waiting::OffsetCommit)
        }
        OffsetFetch(it) => {
            offset_fetch::handle(cx, &rights, profile, version, it).map(Waiting::OffsetFetch)
        }
        OffsetDelete(it) => respond(group_admin::delete_offsets(cx, &rights, it)),
        ListGroups(it) => listing::groups(cx, rights, version, it).map(Waiting::Listing),
        DescribeGroups(it) => respond(group_admin::describe(cx, &rights, version, it)),
        ConsumerGroupDescribe(it) => respond(group_admin::describe_consumers(cx, &rights, it)),
        DeleteGroups(it) => group_admin::delete(cx, rights, it).map(Waiting::DeleteGroups),

        ShareGroupHeartbeat(it) => {
            respond(share_membership::heartbeat(cx, &rights, sender, header, it))
        }
        ShareGroupDescribe(it) => respond(share_membership::describe(cx, &rights, it)),

        DescribeShareGroupOffsets(it) => {
            shares::Description::begin(cx, shares, &rights, version, it).map(Waiting::ShareOffsets)
        }
        AlterShareGroupOffsets(it) => respond(shares::alter_offsets(cx, &rights, it)),
        DeleteShareGroupOffsets(it) => respond(shares::delete_offsets(cx, &rights, it)),

        InitProducerId(it) => transactions::init_producer_id(cx, source, &rights, version, it)
            .map(Waiting::Transaction),
        AddPartitionsToTxn(it) => {
            transactions::add_partitions(cx, source, &rights, version, it).map(Waiting::Transaction)
        }
        AddOffsetsToTxn(it) => {
            transactions::add_offsets(cx, (source, profile), &rights, version, it)
                .map(Waiting::Transaction)
        }
        TxnOffsetCommit(it) => {
            offset_commit::in_transaction(cx, (source, profile), &rights, version, it)
                .map(Waiting::OffsetCommit)
        }
        EndTxn(it) => transactions::end(cx, source, &rights, version, it).map(Waiting::Transaction),
        WriteTxnMarkers(it) => write_txn_markers::handle(cx, &rights, it).map(Waiting::Aborts),
        ListTransactions(it) => {
            listing::transactions(cx, rights, version, it).map(Waiting::Listing)
        }
        DescribeTransactions(it) => respond(transaction_admin::describe(cx, &rights, it)),
        DescribeProducers(it) => respond(describe_producers::handle(cx, &rights, it)),

        DescribeCluster(it) => respond(describe_cluster::handle(cx.view, &rights, listener, it)),
        DescribeLogDirs(it) => respond(describe_log_dirs::handle(cx, &rights, version, &it)),
        DescribeTopicPartitions(it) => {
            respond(metadata::pages::handle(cx.view, &rights, listener, &it))
        }
        ListConfigResources(it) => {
            respond(list_config_resources::handle(cx.view, &rights, version, &it))
        }
        DeleteRecords(it) => {
            delete_records::handle(cx, sender, &rights, it).map(Waiting::DeleteRecords)
        }
        body @ (CreateTopics(_)
        | DeleteTopics(_)
        | CreatePartitions(_)
        | DescribeConfigs(_)
        | AlterConfigs(_)
        | IncrementalAlterConfigs(_)
        | AlterReplicaLogDirs(_)
        | ElectLeaders(_)
        | AlterPartitionReassignments(_)
        | ListPartitionReassignments(_)
        | DescribeAcls(_)
        | CreateAcls(_)
        | DeleteAcls(_)
        | DescribeUserScramCredentials(_)
        | AlterUserScramCredentials(_)
        | DescribeQuorum(_)
        | DescribeClientQuotas(_)
        | AlterClientQuotas(_)) => {
            admin::handle(cx, sender, rights, version, body).map(Waiting::Admin)
        }
    }
}

/// Whether this broker may be giving the client outdated leaders, so that the client should get its
/// metadata from another broker. No error code makes a client do that, but closing its connection
/// does.
fn should_send_elsewhere(cx: &Context, connection: &Connection) -> bool {
    cx.view.standing != Standing::InTouch
        && cx.view.now() - connection.source.opened_at > NEW_CONNECTION_AGE
}

/// After many retriable errors a client tries the same broker again, and asks no other for metadata.
fn has_stayed_too_long(cx: &Context, connection: &Connection, request: &RequestBody) -> bool {
    use RequestBody::*;
    let concerns_only_this_broker = matches!(
        request,
        ApiVersions(_) | SaslHandshake(_) | SaslAuthenticate(_) | DescribeLogDirs(_)
    );
    cx.view.standing == Standing::LeftBehind
        && !concerns_only_this_broker
        && cx.view.now() - connection.source.opened_at >= OLD_CONNECTION_AGE
}
