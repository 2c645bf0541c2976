//! Share groups: stock clients through failures, Kafka's tools, and Kafka's answers at the wire.

mod answers;
mod mirrors;
mod tools;
mod workers;

use anyhow::{Result, ensure};
use hawser_clients::*;
use hawser_protocol::kafka::messages::describe_share_group_offsets_request::*;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::*;

const TOPIC_RESOURCE: i8 = 2;
const GROUP_RESOURCE: i8 = 32;

fn configure(admin: &Admin, (kind, resource): (i8, &str), configs: &[(&str, &str)]) -> Result<()> {
    let config = |&(key, value): &(&str, &str)| {
        AlterableConfig::default().with_name(name(key)).with_value(Some(name(value)))
    };
    let resource =
        AlterConfigsResource::default().with_resource_type(kind).with_resource_name(name(resource));
    let resource = resource.with_configs(configs.iter().map(config).collect());
    let answer = admin
        .connect(1)?
        .call(1, &IncrementalAlterConfigsRequest::default().with_resources(vec![resource]))?;
    ensure!(answer.responses[0].error_code == 0, "{answer:?}");
    Ok(())
}

/// The start and the lag of each partition that the group knows.
fn progress(admin: &Admin, group: &str) -> Result<Vec<(i64, i64)>> {
    let asked = DescribeShareGroupOffsetsRequestGroup::default()
        .with_group_id(name(group))
        .with_topics(None);
    let request = DescribeShareGroupOffsetsRequest::default().with_groups(vec![asked]);
    let answer =
        admin.connect(admin.group_coordinator(group)?)?.call(1, &request)?.groups.remove(0);
    ensure!(answer.error_code == 0, "{answer:?}");
    Ok(answer
        .topics
        .iter()
        .flat_map(|it| &it.partitions)
        .map(|it| (it.start_offset, it.lag))
        .collect())
}

fn wait_until_drained(admin: &Admin, group: &str) -> Result<()> {
    retry(|| {
        let progress = progress(admin, group)?;
        ensure!(
            !progress.is_empty() && progress.iter().all(|it| it.1 == 0),
            "the starts and lags are {progress:?}"
        );
        Ok(())
    })
}
