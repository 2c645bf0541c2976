//! Walks the whole list of requests, in every version, so that none can be served unguarded.
//!
//! Each is refused, with Kafka's code, to a user who has every right but one of those it needs. It
//! is served to a user who has only those.

use std::io::{Read, Write};

use anyhow::Result;
use hawser_model::metadata::Operation::*;
use hawser_model::metadata::Permission;
use hawser_protocol::kafka::SERVED;
use hawser_protocol::kafka::messages::*;

use super::walk::Walk;
use super::{
    Locked, Right, acl, name, on_cluster, on_group, on_topic, on_transaction, one_broker, scan,
    with,
};
use crate::client::Connection;

/// These tell nothing that a user may not know, or else only what `listings.rs` allows.
const NEED_NO_RIGHT: [ApiKey; 6] = [
    ApiKey::ApiVersions,
    ApiKey::SaslHandshake,
    ApiKey::SaslAuthenticate,
    ApiKey::DescribeCluster,
    ApiKey::ListGroups,
    ApiKey::ListTransactions,
];

#[test]
fn every_request_takes_just_the_rights_that_are_named_here() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let (mut admin, truck) = (locked.log_in("admin")?, locked.log_in("truck")?);
    let scans = admin.call(&with!(MetadataRequest { topics: None }), 12)?.topics.remove(0);
    let mut walk = Walk { admin, truck, walked: NEED_NO_RIGHT.map(|key| key as i16).into() };
    records(&mut walk, &scans)?;
    topics(&mut walk)?;
    groups(&mut walk)?;
    offsets(&mut walk, &scans)?;
    transactions(&mut walk, &scans)?;
    operations(&mut walk)?;
    users(&mut walk)?;
    shares(&mut walk, locked.log_in("admin")?, &scans)?;
    let forgotten: Vec<_> =
        SERVED.iter().filter(|it| !walk.walked.contains(&(it.0 as i16))).collect();
    assert!(forgotten.is_empty(), "say here which rights these need: {forgotten:?}");
    locked.finish()
}

#[test]
fn a_client_that_has_not_logged_in_gets_no_answer_to_any_other_request() -> Result<()> {
    let locked = Locked::start(one_broker())?;
    let may_come_first = [ApiKey::ApiVersions, ApiKey::SaslHandshake];
    for (key, versions) in SERVED.iter().filter(|(key, _)| !may_come_first.contains(key)) {
        // Zeros are a well-formed body, or nearly, for the oldest version of each.
        let header = [(*key as i16).to_be_bytes(), versions.start().to_be_bytes()].concat();
        let frame = [&64u32.to_be_bytes()[..], &header, &[0; 60]].concat();
        let Connection(mut stranger) = Connection::to(locked.cluster.bootstrap())?;
        stranger.write_all(&frame)?;
        assert_eq!(stranger.read(&mut [0])?, 0, "{key:?} was answered");
    }
    let node = locked.cluster.node(1);
    hawser_harness::wait_until("the reason to be logged", || {
        node.log_text().contains("security.protocol")
    })?;
    locked.finish()
}

/// A field that only some versions have.
fn only_if<T: Default>(has_it: bool, value: T) -> T {
    if has_it { value } else { T::default() }
}

type Topic = metadata_response::MetadataResponseTopic;

fn records(walk: &mut Walk, scans: &Topic) -> Result<()> {
    use {fetch_request::*, list_offsets_request::*, offset_for_leader_epoch_request::*};
    let produce = |transactional_id: Option<TransactionalId>| {
        let mut request = scan().with_transactional_id(transactional_id);
        request.topic_data[0].topic_id = scans.topic_id;
        move |_| request.clone()
    };
    walk.check(&[on_topic(Write, "scans")], produce(None))?;
    walk.check(&[on_topic(Write, "scans"), on_transaction(Write, "t")], produce(Some(name("t"))))?;
    walk.check(&[on_topic(Read, "scans")], |_| {
        let topic = with!(FetchTopic {
            topic: name("scans"),
            topic_id: scans.topic_id,
            partitions: vec![FetchPartition::default()]
        });
        with!(FetchRequest { topics: vec![topic] })
    })?;
    walk.check(&[on_topic(Describe, "scans")], |_| {
        let topic =
            with!(ListOffsetsTopic { name: name("scans"), partitions: vec![Default::default()] });
        with!(ListOffsetsRequest { topics: vec![topic] })
    })?;
    walk.check(&[on_topic(Describe, "scans")], |_| {
        let topic = with!(OffsetForLeaderTopic {
            topic: name("scans"),
            partitions: vec![Default::default()]
        });
        with!(OffsetForLeaderEpochRequest { topics: vec![topic] })
    })?;
    walk.check(&[on_topic(Delete, "scans")], |_| {
        let topic = with!(delete_records_request::DeleteRecordsTopic {
            name: name("scans"),
            partitions: vec![Default::default()]
        });
        with!(DeleteRecordsRequest { topics: vec![topic] })
    })?;
    walk.check(&[on_topic(Read, "scans")], |_| {
        let topic = with!(describe_producers_request::TopicRequest {
            name: name("scans"),
            partition_indexes: vec![0]
        });
        with!(DescribeProducersRequest { topics: vec![topic] })
    })?;
    let writer = [on_cluster(IdempotentWrite), on_topic(Write, "*")];
    walk.check_since(0, &[&writer], |_| with!(InitProducerIdRequest { transactional_id: None }))
}

fn topics(walk: &mut Walk) -> Result<()> {
    let metadata = |topic: &str| {
        let topic = with!(metadata_request::MetadataRequestTopic { name: Some(name(topic)) });
        with!(MetadataRequest { topics: Some(vec![topic]) })
    };
    let creator = [on_topic(Create, "*"), on_cluster(Create)];
    walk.check(&[on_topic(Describe, "scans")], |_| metadata("scans"))?;
    walk.check_since(0, &[&[on_topic(Describe, "new")], &creator], |_| metadata("new"))?;
    walk.check_since(0, &[&creator], |_| {
        let topic = with!(create_topics_request::CreatableTopic {
            name: name("newer"),
            num_partitions: 1,
            replication_factor: 1
        });
        with!(CreateTopicsRequest { topics: vec![topic] })
    })?;
    walk.check_since(0, &[&[on_topic(Delete, "new"), on_cluster(Delete)]], |version| {
        let topic = with!(delete_topics_request::DeleteTopicState { name: Some(name("new")) });
        with!(DeleteTopicsRequest {
            topic_names: only_if(version < 6, vec![name("new")]),
            topics: only_if(version >= 6, vec![topic])
        })
    })?;
    walk.check(&[on_topic(Alter, "scans")], |_| {
        let topic = with!(create_partitions_request::CreatePartitionsTopic { name: name("scans") });
        with!(CreatePartitionsRequest { topics: vec![topic] })
    })?;
    settings(walk, 2, "scans", |operation| on_topic(operation, "scans"))?;
    walk.check(&[on_topic(Describe, "scans")], |_| {
        let topic = with!(describe_topic_partitions_request::TopicRequest { name: name("scans") });
        with!(DescribeTopicPartitionsRequest { topics: vec![topic] })
    })?;
    settings(walk, 32, "g", |operation| on_group(operation, "g"))?;
    settings(walk, 8, "1", on_cluster)?;
    settings(walk, 4, "1", on_cluster)
}

fn settings(
    walk: &mut Walk,
    kind: i8,
    owner: &str,
    right: fn(hawser_access::Operation) -> Right,
) -> Result<()> {
    macro_rules! about_owner {
        ($request:ty, $resource:ty) => {
            |_| {
                with!($request {
                    resources: vec![with!($resource {
                        resource_type: kind,
                        resource_name: name(owner)
                    })]
                })
            }
        };
    }
    let describe =
        about_owner!(DescribeConfigsRequest, describe_configs_request::DescribeConfigsResource);
    let replace = about_owner!(AlterConfigsRequest, alter_configs_request::AlterConfigsResource);
    let edit = about_owner!(
        IncrementalAlterConfigsRequest,
        incremental_alter_configs_request::AlterConfigsResource
    );
    walk.check(&[right(DescribeConfigs)], describe)?;
    walk.check(&[right(AlterConfigs)], replace)?;
    walk.check(&[right(AlterConfigs)], edit)
}

fn find_coordinator(key_type: i8, key: &'static str) -> impl Fn(i16) -> FindCoordinatorRequest {
    move |version| {
        with!(FindCoordinatorRequest {
            key_type: key_type,
            key: only_if(version < 4, name(key)),
            coordinator_keys: only_if(version >= 4, vec![name(key)])
        })
    }
}

fn groups(walk: &mut Walk) -> Result<()> {
    let (member, onlooker) = ([on_group(Read, "g")], [on_group(Describe, "g")]);
    walk.check(&onlooker, find_coordinator(0, "g"))?;
    walk.check(&member, |_| with!(JoinGroupRequest { group_id: name("g") }))?;
    walk.check(&member, |_| with!(SyncGroupRequest { group_id: name("g") }))?;
    walk.check(&member, |_| with!(HeartbeatRequest { group_id: name("g") }))?;
    walk.check(&member, |_| with!(LeaveGroupRequest { group_id: name("g") }))?;
    walk.check(&[member[0], on_topic(Describe, "scans")], |_| {
        with!(ConsumerGroupHeartbeatRequest {
            group_id: name("g"),
            subscribed_topic_names: Some(vec![name("scans")])
        })
    })?;
    walk.check(&[member[0], on_topic(Describe, "scans")], |_| {
        with!(ShareGroupHeartbeatRequest {
            group_id: name("g"),
            subscribed_topic_names: Some(vec![name("scans")])
        })
    })?;
    walk.check(&onlooker, |_| with!(ShareGroupDescribeRequest { group_ids: vec![name("g")] }))?;
    walk.check(&onlooker, |_| with!(DescribeGroupsRequest { groups: vec![name("g")] }))?;
    walk.check(&onlooker, |_| with!(ConsumerGroupDescribeRequest { group_ids: vec![name("g")] }))?;
    walk.check(&[on_group(Delete, "g")], |_| {
        with!(DeleteGroupsRequest { groups_names: vec![name("g")] })
    })
}

fn offsets(walk: &mut Walk, scans: &Topic) -> Result<()> {
    use {offset_commit_request::*, offset_delete_request::*, offset_fetch_request::*};
    let commit = |_| {
        let topic = with!(OffsetCommitRequestTopic {
            name: name("scans"),
            topic_id: scans.topic_id,
            partitions: vec![Default::default()]
        });
        with!(OffsetCommitRequest { group_id: name("g"), topics: vec![topic] })
    };
    hawser_harness::wait_until("the group's coordinator", || {
        walk.admin.call(&commit(0), 9).unwrap().topics[0].partitions[0].error_code == 0
    })?;
    walk.check(&[on_group(Read, "g"), on_topic(Read, "scans")], commit)?;
    walk.check(&[on_group(Describe, "g"), on_topic(Describe, "scans")], |version| {
        if version < 8 {
            let topic =
                with!(OffsetFetchRequestTopic { name: name("scans"), partition_indexes: vec![0] });
            return with!(OffsetFetchRequest { group_id: name("g"), topics: Some(vec![topic]) });
        }
        let topic = with!(OffsetFetchRequestTopics {
            name: name("scans"),
            topic_id: scans.topic_id,
            partition_indexes: vec![0]
        });
        let group =
            with!(OffsetFetchRequestGroup { group_id: name("g"), topics: Some(vec![topic]) });
        with!(OffsetFetchRequest { groups: vec![group] })
    })?;
    walk.check(&[on_group(Delete, "g"), on_topic(Read, "scans")], |_| {
        let topic = with!(OffsetDeleteRequestTopic {
            name: name("scans"),
            partitions: vec![Default::default()]
        });
        with!(OffsetDeleteRequest { group_id: name("g"), topics: vec![topic] })
    })
}

fn shares(walk: &mut Walk, opener: Connection, scans: &Topic) -> Result<()> {
    use {
        alter_share_group_offsets_request::*, delete_share_group_offsets_request::*,
        describe_share_group_offsets_request::*,
    };
    let (group, member) = (|| Some(name("s")), || Some(name("m")));
    let reader = [on_group(Read, "s"), on_topic(Read, "scans")];
    let fetch = |_| {
        let topic = with!(share_fetch_request::FetchTopic {
            topic_id: scans.topic_id,
            partitions: vec![Default::default()]
        });
        with!(ShareFetchRequest { group_id: group(), member_id: member(), topics: vec![topic] })
    };
    walk.check(&reader, fetch)?;
    // Each closes a session that is opened for it. A member that had fetched here would have left this connection.
    let member = || Some(name("another"));
    let opener = std::cell::RefCell::new(opener);
    walk.check(&reader, |_| {
        opener.borrow_mut().call(&fetch(1).with_member_id(member()), 1).unwrap();
        let partition = with!(share_acknowledge_request::AcknowledgePartition {
            acknowledgement_batches: vec![Default::default()]
        });
        let topic = with!(share_acknowledge_request::AcknowledgeTopic {
            topic_id: scans.topic_id,
            partitions: vec![partition]
        });
        with!(ShareAcknowledgeRequest {
            group_id: group(),
            member_id: member(),
            share_session_epoch: -1,
            topics: vec![topic]
        })
    })?;
    walk.check(&reader, |_| {
        let topic = with!(AlterShareGroupOffsetsRequestTopic {
            topic_name: name("scans"),
            partitions: vec![Default::default()]
        });
        with!(AlterShareGroupOffsetsRequest { group_id: name("s"), topics: vec![topic] })
    })?;
    walk.check(&[on_group(Describe, "s"), on_topic(Describe, "scans")], |_| {
        let topic = with!(DescribeShareGroupOffsetsRequestTopic {
            topic_name: name("scans"),
            partitions: vec![0]
        });
        let group = with!(DescribeShareGroupOffsetsRequestGroup {
            group_id: name("s"),
            topics: Some(vec![topic])
        });
        with!(DescribeShareGroupOffsetsRequest { groups: vec![group] })
    })?;
    walk.check(&[on_group(Delete, "s"), on_topic(Read, "scans")], |_| {
        let topic = with!(DeleteShareGroupOffsetsRequestTopic { topic_name: name("scans") });
        with!(DeleteShareGroupOffsetsRequest { group_id: name("s"), topics: vec![topic] })
    })
}

fn transactions(walk: &mut Walk, scans: &Topic) -> Result<()> {
    use {
        add_partitions_to_txn_request::*, txn_offset_commit_request::*,
        write_txn_markers_request::*,
    };
    let (owner, onlooker) = (on_transaction(Write, "t"), on_transaction(Describe, "t"));
    walk.check_since(1, &[&[onlooker]], find_coordinator(1, "t"))?;
    walk.check(&[owner], |_| with!(InitProducerIdRequest { transactional_id: Some(name("t")) }))?;
    walk.check(&[owner, on_topic(Write, "scans")], |_| {
        let topic = with!(AddPartitionsToTxnTopic { name: name("scans"), partitions: vec![0] });
        with!(AddPartitionsToTxnRequest {
            v3_and_below_transactional_id: name("t"),
            v3_and_below_topics: vec![topic]
        })
    })?;
    walk.check(&[owner, on_group(Read, "g")], |_| {
        with!(AddOffsetsToTxnRequest { transactional_id: name("t"), group_id: name("g") })
    })?;
    walk.check(&[owner, on_group(Read, "g"), on_topic(Read, "scans")], |_| {
        let topic = with!(TxnOffsetCommitRequestTopic {
            name: name("scans"),
            topic_id: scans.topic_id,
            partitions: vec![Default::default()]
        });
        with!(TxnOffsetCommitRequest {
            transactional_id: name("t"),
            group_id: name("g"),
            topics: vec![topic]
        })
    })?;
    walk.check(&[owner], |_| with!(EndTxnRequest { transactional_id: name("t") }))?;
    walk.check(&[onlooker], |_| {
        with!(DescribeTransactionsRequest { transactional_ids: vec![name("t")] })
    })?;
    walk.check_since(0, &[&[on_cluster(Alter), on_cluster(ClusterAction)]], |_| {
        let topic =
            with!(WritableTxnMarkerTopic { name: name("scans"), partition_indexes: vec![0] });
        with!(WriteTxnMarkersRequest {
            markers: vec![with!(WritableTxnMarker { topics: vec![topic] })]
        })
    })
}

fn operations(walk: &mut Walk) -> Result<()> {
    use alter_replica_log_dirs_request::*;
    let (operator, onlooker) = ([on_cluster(Alter)], [on_cluster(Describe)]);
    walk.check(&operator, |_| {
        let topic = with!(AlterReplicaLogDirTopic { name: name("scans"), partitions: vec![0] });
        with!(AlterReplicaLogDirsRequest {
            dirs: vec![with!(AlterReplicaLogDir { topics: vec![topic] })]
        })
    })?;
    // Older versions have no place for the code, and get an empty list.
    walk.check_since(3, &[&onlooker], |_| DescribeLogDirsRequest::default())?;
    walk.check(&operator, |_| {
        let topic = with!(elect_leaders_request::TopicPartitions {
            topic: name("scans"),
            partitions: vec![0]
        });
        with!(ElectLeadersRequest { topic_partitions: Some(vec![topic]) })
    })?;
    walk.check(&operator, |_| AlterPartitionReassignmentsRequest::default())?;
    walk.check(&onlooker, |_| ListPartitionReassignmentsRequest::default())?;
    walk.check(&onlooker, |_| DescribeQuorumRequest::default())?;
    walk.check(&[on_cluster(DescribeConfigs)], |_| ListConfigResourcesRequest::default())?;
    walk.check(&[on_cluster(DescribeConfigs)], |_| DescribeClientQuotasRequest::default())?;
    walk.check(&[on_cluster(AlterConfigs)], |_| {
        with!(AlterClientQuotasRequest { entries: vec![Default::default()] })
    })
}

fn users(walk: &mut Walk) -> Result<()> {
    let (operator, onlooker) = ([on_cluster(Alter)], [on_cluster(Describe)]);
    let harmless = acl(Permission::Allow, on_topic(Read, "none"));
    walk.check(&onlooker, |_| DescribeAclsRequest::default())?;
    // Each is another, since a grant of what the admin has just revoked may be a late one.
    let grants = std::cell::Cell::new(0);
    walk.check(&operator, |_| {
        let topic = format!("none-{}", grants.replace(grants.get() + 1));
        with!(CreateAclsRequest {
            creations: vec![harmless.clone().with_resource_name(name(&topic))]
        })
    })?;
    walk.check(&operator, |_| with!(DeleteAclsRequest { filters: vec![Default::default()] }))?;
    walk.check(&onlooker, |_| DescribeUserScramCredentialsRequest::default())?;
    walk.check(&operator, |_| {
        with!(AlterUserScramCredentialsRequest { deletions: vec![Default::default()] })
    })
}
