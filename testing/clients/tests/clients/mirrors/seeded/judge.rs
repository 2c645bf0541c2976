//! Compares all that a client can see at two sites. It knows nothing of mirrors.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use hawser_clients::*;
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::{
    DescribeAclsRequest, DescribeClientQuotasRequest, DescribeConfigsRequest, OffsetFetchRequest,
};

use super::permits::ANY;
use super::{TOPIC_RESOURCE, check};

const CONFIGS: [&str; 8] = [
    "cleanup.policy",
    "delete.retention.ms",
    "max.message.bytes",
    "message.timestamp.type",
    "min.compaction.lag.ms",
    "retention.bytes",
    "retention.ms",
    "segment.ms",
];

pub fn compare(sites: [&Subject; 2], topics: &[String], groups: &[String]) -> Result<()> {
    let judge = |what: &str, look: fn(&Subject, &str) -> Result<Vec<String>>| {
        let [there, here] = sites.map(|it| retry(|| look(it, what)).map(BTreeSet::from_iter));
        let (there, here) = (there?, here?);
        ensure!(
            there == here,
            "{what}: only the source has {:?}, and only the copy {:?}",
            &there - &here,
            &here - &there
        );
        Ok(())
    };
    judge("rights and quotas", permits)?;
    topics.iter().try_for_each(|it| judge(it, topic))?;
    groups.iter().try_for_each(|it| judge(it, offsets))
}

fn topic(site: &Subject, topic: &str) -> Result<Vec<String>> {
    let kcat = |words: &str, last: &[&str]| {
        let mut kcat = hawser_stock::kcat()?;
        Program::run(kcat.args(["-b", &site.bootstrap()]).args(words.split(' ')).args(last), "")
    };
    let mut seen = configs(site, topic)?;
    let is_compacted = seen.iter().any(|it| it == "cleanup.policy=compact");
    let ends = site.admin().end_offsets(topic)?;
    let starts = String::from_iter((0..ends.len()).map(|index| format!(" -t {topic}:{index}:-2")));
    seen.extend(kcat(&format!("-Q{starts}"), &[])?.lines().map(|it| format!("start of {it}")));
    seen.push(format!("ends {ends:?}"));
    // Each site compacts at its own pace, which leaves only each key's last committed record for sure.
    for level in ["read_committed"].into_iter().chain((!is_compacted).then_some("read_uncommitted"))
    {
        let words =
            format!("-C -t {topic} -e -q -Z -Xfetch.wait.max.ms=10 -Xisolation.level={level} -f");
        let text = kcat(&words, &["%p %k|%o %T %h %s\n"])?;
        let kept = text.lines().map(|it| match it.split_once('|') {
            Some((key, _)) if is_compacted => (key, it),
            _ => (it, it),
        });
        seen.extend(BTreeMap::from_iter(kept).values().map(|it| format!("{level} {it}")));
    }
    Ok(seen)
}

fn configs(site: &Subject, topic: &str) -> Result<Vec<String>> {
    let topic = DescribeConfigsResource::default()
        .with_resource_type(TOPIC_RESOURCE)
        .with_resource_name(name(topic))
        .with_configuration_keys(Some(CONFIGS.map(name).into()));
    let request = DescribeConfigsRequest::default().with_resources(vec![topic]);
    let found = site.admin().connect(1)?.call(4, &request)?.results.remove(0).configs;
    ensure!(found.len() == CONFIGS.len(), "{found:?}");
    Ok(found
        .into_iter()
        .map(|it| format!("{}={}", it.name, it.value.unwrap_or_default()))
        .collect())
}

fn offsets(site: &Subject, group: &str) -> Result<Vec<String>> {
    let (admin, request) = (site.admin(), OffsetFetchRequest::default().with_group_id(name(group)));
    let found =
        admin.connect(admin.group_coordinator(group)?)?.call(5, &request.with_topics(None))?;
    let rows = found.topics.iter().flat_map(|topic| {
        topic.partitions.iter().map(|it| {
            format!("{:?}", (&topic.name, it.partition_index, it.committed_offset, &it.metadata))
        })
    });
    check(found.error_code, &[]).map(|()| rows.collect())
}

/// Without the rights of the test's own clients, which are super users in Kafka.
fn permits(site: &Subject, _: &str) -> Result<Vec<String>> {
    let request = DescribeAclsRequest::default()
        .with_resource_type_filter(ANY)
        .with_resource_name_filter(None)
        .with_pattern_type_filter(ANY)
        .with_principal_filter(None)
        .with_host_filter(None)
        .with_operation(ANY)
        .with_permission_type(ANY);
    let mut broker = site.admin().connect(1)?;
    let (acls, quotas) =
        (broker.call(2, &request)?, broker.call(1, &DescribeClientQuotasRequest::default())?);
    check(acls.error_code, &[]).and(check(quotas.error_code, &[]))?;
    let acls = acls.resources.iter().flat_map(|on| {
        let others = on.acls.iter().filter(|it| it.principal.as_str() != "User:ANONYMOUS");
        others.map(|it| format!("{:?}", (on.resource_type, &on.resource_name, on.pattern_type, it)))
    });
    let quotas =
        quotas.entries.iter().flatten().flat_map(|of| {
            of.values.iter().map(|it| format!("{:?}", (&of.entity, &it.key, it.value)))
        });
    Ok(acls.chain(quotas).collect())
}
