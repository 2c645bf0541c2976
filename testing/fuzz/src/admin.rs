//! The JSON bodies of the HTTP interface.

use hawser_format::{FeatureLevel, Format, Reader};
use hawser_node::api::{DiskToOpen, Injection};
use hawser_protocol::peer::admin::Request;

use crate::cluster::Cluster;
use crate::{MIB, Target, join, split};

pub const HTTP_BODY: Target = Target {
    name: "http-body",
    run: decode,
    seeds: || REQUESTS.iter().chain(OTHER_BODIES).map(|&it| it.into()).chain(samples()).collect(),
    max_heap_bytes: MIB,
};

/// Admin requests, served one after another by three real brokers and a controller.
pub const SERVED_ADMIN: Target = Target {
    name: "served-admin",
    run: |it| drop(serve(it)),
    seeds: pairs,
    max_heap_bytes: 64 * MIB,
};

const MAX_REQUESTS: usize = 8;

const REQUESTS: &[&str] = &[
    r#""Status""#,
    r#"{"AlterSettings":{"validate_only":false,"changes":[{"group":null,"replace_all":false,"edits":[],"throttles":[{"broker":1,"flow":"Out","bytes_per_second":1}]}]}}"#,
    r#""DescribeController""#,
    r#"{"AlterSettings":{"validate_only":false,"changes":[{"group":null,"replace_all":false,"throttles":[],"edits":[["log.retention.ms",{"Set":"1"}],["controller.repair_grace",{"Set":"1s"}],["num.partitions","Delete"]]},{"group":"g","replace_all":true,"throttles":[],"edits":[["consumer.session.timeout.ms",{"Set":"9000"}]]}]}}"#,
    r#"{"SetQuotas":[[{"entity":{"user":"Default","client_id":{"Named":"a"}},"measure":"Requests","per_second":1}]]}"#,
    r#"{"ChangeAccess":[[{"Credential":{"user":"a","hash":"Sha256","credential":{"salt":[1],"iterations":4096,"stored_key":[1],"server_key":[1]}}}]]}"#,
    r#"{"AdvanceLogStarts":[{"partition":{"topic":1,"index":0},"start":{"epoch":0,"offset":1},"reason":"DeleteRecords"}]}"#,
    r#"{"CreateTopics":{"validate_only":false,"topics":[{"name":"u","settings":{"retention.ms":"1","retention.bytes":"1","segment.bytes":"1048576","segment.ms":"1"},"layout":{"Counts":{"partitions":2,"replicas":3}}}]}}"#,
    r#"{"CreateTopics":{"validate_only":false,"topics":[{"name":"v","settings":{"cleanup.policy":"compact","min.compaction.lag.ms":"1","delete.retention.ms":"1"},"layout":{"Assigned":[[1,2]]}}]}}"#,
    r#"{"DeleteTopics":[1]}"#,
    r#"{"CreatePartitions":{"validate_only":false,"topics":[{"topic":1,"total":2,"assigned":[[3,1]]}]}}"#,
    r#"{"AlterTopics":{"validate_only":false,"topics":[{"topic":1,"replace_all":false,"edits":[["min.insync.replicas",{"Set":"1"}],["cleanup.policy",{"Append":"compact"}],["leader.replication.throttled.replicas",{"Set":"0:1"}]]}]}}"#,
    r#"{"Operate":{"dry_run":false,"operations":[{"Reassign":{"partition":{"topic":1,"index":0},"brokers":[3,2],"may_change_replication_factor":true}},{"Cancel":{"topic":1,"index":0}}]}}"#,
    r#"{"Operate":{"dry_run":false,"operations":[{"Reassign":{"partition":{"topic":1,"index":0},"brokers":[3],"may_change_replication_factor":true}}]}}"#,
    r#"{"Operate":{"dry_run":false,"operations":[{"MoveToDisk":{"partition":{"topic":1,"index":0},"to":{"broker":1,"disk":"0000000000000001"}}}]}}"#,
    r#"{"Operate":{"dry_run":true,"operations":[{"ElectPreferred":{"topic":1,"index":0}},{"ElectUnclean":{"topic":1,"index":0}},{"ElectSurvivor":{"topic":1,"index":0}},"Rebalance","TrustClocks"]}}"#,
    r#"{"Operate":{"dry_run":false,"operations":[{"Drain":{"broker":1,"disk":null}},{"Undrain":{"broker":2,"disk":"0000000000000001"}},{"RemoveBroker":3},"Rebalance"]}}"#,
    r#"{"Operate":{"dry_run":false,"operations":[{"AddController":[1002,{"host":"a","port":1}]},{"RemoveController":1001}]}}"#,
];

const OTHER_BODIES: &[&str] = &[r#"{"path":"/data"}"#, r#"{"disk":0,"fault":"eio"}"#];

fn decode(body: &[u8]) {
    _ = (serde_json::from_slice::<DiskToOpen>(body), serde_json::from_slice::<Injection>(body));
    if let Ok(request) = serde_json::from_slice::<Request>(body) {
        let again = serde_json::to_vec(&request).expect("a request encodes");
        serde_json::from_slice::<Request>(&again).expect("an encoded request decodes");
    }
}

fn serve(input: &[u8]) -> Option<Cluster> {
    let decode = |body| serde_json::from_slice(body).ok();
    let requests: Vec<_> = split(input).into_iter().take(MAX_REQUESTS).map_while(decode).collect();
    let mut cluster = (!requests.is_empty()).then(|| Cluster::start(3))?;
    requests.into_iter().for_each(|request| cluster.ask(request));
    cluster.finish();
    Some(cluster)
}

fn pairs() -> Vec<Vec<u8>> {
    REQUESTS
        .windows(2)
        .map(|pair| join(&[pair[0].into(), pair[1].into()]))
        .chain(samples().windows(2).map(join))
        .collect()
}

/// They have every field and variant, also of requests that are added later.
fn samples() -> Vec<Vec<u8>> {
    let encoded = hawser_golden::samples(Request::SHAPE, FeatureLevel::NEWEST);
    let decode = |it: &Vec<u8>| Request::read(&mut Reader::new(it)).expect("a sample decodes");
    encoded.iter().filter_map(|it| serde_json::to_vec(&decode(it)).ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seed_is_a_request_that_the_controller_answers() {
        for request in REQUESTS {
            let replies = serve(request.as_bytes()).expect(request).replies;
            assert_eq!(replies.len(), 2, "{request}");
        }
    }
}
