//! Requests, served by a broker whose disk and controller the test plays.

use hawser_access::Proof;
use hawser_model::metadata::{
    AccessChange, Acl, Matching, Operation, Pattern, Permission, Record, ResourceKind, Rule,
};
use hawser_protocol::kafka::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use hawser_protocol::kafka::messages::{ApiKey, DeleteRecordsRequest, TopicName};
use hawser_protocol::kafka::{Header, TopicRef, produce};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::{Reply, Request as Asked};
use hawser_protocol::peer::control::FromBroker;

use super::*;
use crate::coordinators::Coordinators;
use crate::env::Shared;
use crate::event::Effect;
use crate::fixtures::{SECOND, batch, fsync, manager, shared, submit};

#[test]
fn a_produce_request_can_be_counted_and_printed_until_its_last_batch_commits() {
    let mut shared = shared();
    let (mut manager, mut requests) = (manager(&mut shared), Requests::new(Nonce::default()));
    let mut coordinators = Coordinators::new(shared.view.config.producer_id_key);
    let id = RequestId { connection: ConnectionId(1), serial: 0 };
    requests.connect(
        id.connection,
        ([127, 0, 0, 1].into(), ListenerId(0)),
        User::anonymous(),
        &shared.view,
    );
    let partitions = ["scans", "no-such-topic", "scans"].map(|name| produce::PartitionData {
        topic: TopicRef::Name(name.into()),
        index: 0,
        batch: Ok(batch()),
    });
    let partitions = partitions.into_iter().collect();
    let produce =
        produce::Request { transactional_id: None, acks: -1, timeout: SECOND, partitions };
    let header = Header { key: ApiKey::Produce, version: 9, correlation_id: 0, client_id: None };
    let request = Request { header, body: RequestBody::Produce(produce) };

    requests.serve(&mut Context::new(shared.env(), &mut manager, &mut coordinators), id, request);
    let printed = format!("{:?}", requests.purgatory);
    assert!(printed.contains("waits: 2") && printed.contains("Committing"), "{printed}");

    let effects = submit(&mut shared, &mut manager);
    fsync(&mut shared, &mut manager, &effects);
    while let Some((Waiter::Request(item), outcome)) = shared.out.pop_woken() {
        assert_eq!(requests.waiting(), WaitingRequests { produce: 1, ..Default::default() });
        requests.resume(
            &mut Context::new(shared.env(), &mut manager, &mut coordinators),
            item,
            outcome,
        );
    }
    assert_eq!(requests.waiting(), WaitingRequests::default());
    let effects = submit(&mut shared, &mut manager);
    let [Effect::Respond { response: Response::Produce(response), .. }] = &effects[..] else {
        panic!("the request is answered once, and not with {effects:?}");
    };
    let bases = response.partitions.iter().map(|it| Some(it.result.as_ref().ok()?.base.get()));
    assert!(bases.eq([Some(0), None, Some(1)]));
}

/// Whether a user's DeleteRecords gets to the controller, which answers late.
fn is_deletion_proposed(is_revoked_meanwhile: bool) -> bool {
    let mut shared = shared();
    shared.view.config.security.authenticates = true;
    let (mut manager, mut requests) = (manager(&mut shared), Requests::new(Nonce::default()));
    let mut coordinators = Coordinators::new(shared.view.config.producer_id_key);
    let pattern =
        Pattern { kind: ResourceKind::Topic, matching: Matching::Literal, name: "scans".into() };
    let rule =
        Rule { permission: Permission::Allow, operation: Operation::All, host: None, prefix: None };
    let acl = Acl { pattern, user: "leaver".into(), rule };
    shared.view.cluster.apply(&Record::Access(AccessChange::AddAcl(acl.clone()).into()));
    let user = User { name: "leaver".into(), proof: Proof::Certificate, is_super: false };
    requests.connect(ConnectionId(1), ([127, 0, 0, 1].into(), ListenerId(0)), user, &shared.view);
    coordinators.late_mut().connect(ConnectionId(1), "", &shared.view);

    let topic = TopicRef::Name("scans".into());
    let partitions = [produce::PartitionData { topic, index: 0, batch: Ok(batch()) }].into();
    let write = produce::Request { transactional_id: None, acks: -1, timeout: SECOND, partitions };
    let topic = DeleteRecordsTopic::default()
        .with_name(TopicName("scans".into()))
        .with_partitions(vec![DeleteRecordsPartition::default().with_offset(1)]);
    let deletion = DeleteRecordsRequest::default().with_topics(vec![topic]);
    let bodies = [
        (ApiKey::Produce, RequestBody::Produce(write)),
        (ApiKey::DeleteRecords, RequestBody::DeleteRecords(deletion)),
    ];
    let mut is_proposed = false;
    for (serial, (key, body)) in (0..).zip(bodies) {
        let header = Header { key, version: 2, correlation_id: 0, client_id: None };
        let id = RequestId { connection: ConnectionId(1), serial };
        let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
        requests.serve(cx, id, Request { header, body });
        for _step in 0..5 {
            for _pass in 0..3 {
                manager.settle_replicas(&mut shared.env());
                if manager.settle_confirmations(&mut shared.env()) {
                    manager.fall_back_on_controller(&mut shared.env());
                }
                while let Some((waiter, outcome)) = shared.out.pop_woken() {
                    let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
                    match waiter {
                        Waiter::Request(item) => requests.resume(cx, item, outcome),
                        Waiter::Parked(it) => requests.unpark(cx, it, outcome),
                        _ => {}
                    }
                }
            }
            manager.send(&mut shared.env());
            let effects = submit(&mut shared, &mut manager);
            fsync(&mut shared, &mut manager, &effects);
            for effect in effects {
                if let Effect::Probe { id, .. } = effect {
                    shared.out.end_probe(id, true);
                }
                let Effect::Send { message: Message::ToController(message), .. } = effect else {
                    continue;
                };
                let FromBroker::Ask { id, request, .. } = message else { continue };
                is_proposed |= matches!(request, Asked::AdvanceLogStarts(_));
                let Shared { view, out, controller } = &mut shared;
                if is_revoked_meanwhile {
                    view.cluster
                        .apply(&Record::Access(AccessChange::RemoveAcl(acl.clone()).into()));
                }
                controller.take_answer(view, out, id, (view.cluster.position, Reply::Done));
            }
        }
    }
    is_proposed
}

#[test]
fn a_broker_that_has_yet_to_hear_of_a_revocation_deletes_no_records_for_that_user() {
    assert!(is_deletion_proposed(false));
    assert!(!is_deletion_proposed(true));
}
