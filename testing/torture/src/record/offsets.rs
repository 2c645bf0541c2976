//! Commits ever higher offsets for a few groups, and asks every broker what it last heard.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::{
    FindCoordinatorRequest, GroupId, OffsetCommitRequest, OffsetFetchRequest,
};
use tokio::time::sleep;

use super::Site;
use super::auditor::{FRESHNESS, INTERVAL};
use super::topics::SCANS;
use crate::history::{Event, Moment};
use crate::wire::{Connection, text, topic_name};

const GROUPS: usize = 12;
/// A coordinator with a commit pending answers nothing. So groups mostly rest, to catch a deposed
/// one idle.
const LONGEST_REST: Duration = Duration::from_secs(3);
const FIND_COORDINATOR_VERSION: i16 = 3;
const OFFSET_COMMIT_VERSION: i16 = 8;
const OFFSET_FETCH_VERSION: i16 = 7;

pub fn groups() -> impl Iterator<Item = String> {
    (0..GROUPS).map(|number| format!("bookmark-{number}"))
}

pub(super) async fn commit(site: Site, group: String) {
    let mut offset = 0;
    while !site.is_stopping() {
        let Ok(address) = find_coordinator(&site, &group).await else {
            sleep(INTERVAL).await;
            continue;
        };
        let mut connection = site.survey.connect(&address).careless(site.load.careless);
        for _ in 0..rand::random_range(1..10) {
            offset += 1;
            site.pen.write(Event::OffsetSent { group: group.clone(), offset });
            if try_commit(&mut connection, &group, offset).await.is_err() {
                if site.load.careless {
                    site.pen.write(Event::OffsetGivenUp { group: group.clone(), offset });
                }
                break;
            }
            site.pen.write(Event::OffsetAcked { group: group.clone(), offset });
        }
        sleep(LONGEST_REST.mul_f64(rand::random())).await;
    }
}

pub(super) async fn find_coordinator(site: &Site, group: &str) -> Result<String> {
    let request = FindCoordinatorRequest::default().with_key(text(group));
    let found = site.survey.connect_to_any().call(FIND_COORDINATOR_VERSION, request).await?;
    ensure!(found.error_code == 0, "no coordinator is known");
    Ok(format!("{}:{}", found.host, found.port))
}

async fn try_commit(connection: &mut Connection, group: &str, offset: i64) -> Result<()> {
    let partition = OffsetCommitRequestPartition::default().with_committed_offset(offset);
    let topic = OffsetCommitRequestTopic::default()
        .with_name(topic_name(SCANS))
        .with_partitions(vec![partition]);
    let request = OffsetCommitRequest::default()
        .with_group_id(GroupId(text(group)))
        .with_generation_id_or_member_epoch(-1)
        .with_topics(vec![topic]);
    let response = connection.call(OFFSET_COMMIT_VERSION, request).await?;
    let answer = response.topics.first().and_then(|topic| topic.partitions.first());
    ensure!(answer.is_some_and(|answer| answer.error_code == 0), "the commit was refused");
    Ok(())
}

pub(super) async fn question(site: Site, broker: i32, address: String) {
    let mut connection = site.survey.connect(&address).with_patience(FRESHNESS);
    while !site.is_stopping() {
        let _ = fetch_all(&site, broker, &mut connection).await;
        sleep(INTERVAL).await;
    }
}

async fn fetch_all(site: &Site, broker: i32, connection: &mut Connection) -> Result<()> {
    let request = |group: String| {
        let topic = OffsetFetchRequestTopic::default()
            .with_name(topic_name(SCANS))
            .with_partition_indexes(vec![0]);
        OffsetFetchRequest::default()
            .with_group_id(GroupId(text(&group)))
            .with_topics(Some(vec![topic]))
    };
    let requests: Vec<_> = groups().map(request).collect();
    let asked = Moment::now();
    let responses = connection.pipeline(OFFSET_FETCH_VERSION, &requests).await?;
    for (group, response) in groups().zip(responses).filter(|(_, it)| it.error_code == 0) {
        let answer = response.topics.first().and_then(|topic| topic.partitions.first());
        let answer = answer.context("the answer names no partition")?;
        if answer.error_code == 0 {
            let offset = Some(answer.committed_offset).filter(|&offset| offset >= 0);
            site.pen.write(Event::OffsetFetched { asked, broker, group, offset });
        }
    }
    Ok(())
}
