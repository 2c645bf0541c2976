use hawser_access::{Proof, User};
use hawser_model::Nonce;
use hawser_model::metadata::{
    AccessChange, Acl, Matching, Operation, Pattern, Permission, Position, Record, ResourceKind,
    Rule,
};
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::{ApiKey, TopicName};
use hawser_protocol::kafka::{Header, Request, RequestBody, Response};

use super::*;
use crate::coordinators::Coordinators;
use crate::fixtures::{fsync, manager, shared, submit};
use crate::requests::Requests;

#[test]
fn a_revocation_reaches_a_consumer_without_a_session_whose_partition_is_idle() {
    let mut shared = shared();
    shared.view.config.security.authenticates = true;
    let (mut manager, mut requests) = (manager(&mut shared), Requests::new(Nonce::default()));
    let mut coordinators = Coordinators::new(shared.view.config.producer_id_key);
    let effects = submit(&mut shared, &mut manager);
    fsync(&mut shared, &mut manager, &effects);
    let pattern =
        Pattern { kind: ResourceKind::Topic, matching: Matching::Literal, name: "scans".into() };
    let rule = Rule {
        permission: Permission::Allow,
        operation: Operation::Read,
        host: None,
        prefix: None,
    };
    let acl = Acl { pattern, user: "leaver".into(), rule };
    let user = User { name: "leaver".into(), proof: Proof::Certificate, is_super: false };
    let (connection, client) = (ConnectionId(1), ([127, 0, 0, 1].into(), ListenerId(0)));
    requests.connect(connection, client, user, &shared.view);
    coordinators.late_mut().connect(connection, "leaver", &shared.view);
    let topic = FetchTopic::default()
        .with_topic(TopicName("scans".into()))
        .with_partitions(vec![FetchPartition::default()]);
    let fetch = FetchRequest::default().with_topics(vec![topic]);

    let changes =
        [Some(AccessChange::AddAcl(acl.clone())), None, Some(AccessChange::RemoveAcl(acl))];
    let errors = (0..).zip(changes).map(|(serial, change)| {
        if let Some(change) = change {
            let cluster = &mut shared.view.cluster;
            cluster.apply(&Record::Access(change.into()));
            cluster.reach(Position { index: cluster.position.index + 1, ..cluster.position });
        }
        let header = Header { key: ApiKey::Fetch, version: 12, correlation_id: 0, client_id: None };
        let request = Request { header, body: RequestBody::Fetch(fetch.clone()) };
        let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
        requests.serve(cx, RequestId { connection, serial }, request);
        match submit(&mut shared, &mut manager).remove(0) {
            Effect::Respond { response: Response::Fetch(mut it), .. } => {
                it.partitions.remove(0).result.err().map(|it| it.code)
            }
            other => panic!("{other:?}"),
        }
    });
    assert_eq!(Vec::from_iter(errors), [None, None, Some(ErrorCode::TopicAuthorizationFailed)]);
}
