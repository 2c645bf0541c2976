//! The lone member of a group, who never leaves and never falls silent.
//!
//! Nothing in its group changes. So whichever coordinator it finds must know it as it was, and any
//! call to join again is a rebalance that the cluster has forced.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::consumer_group_heartbeat_request::TopicPartitions;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::{
    ConsumerGroupHeartbeatRequest, GroupId, HeartbeatRequest, JoinGroupRequest, SyncGroupRequest,
};
use kafka_protocol::protocol::StrBytes;
use tokio::time::sleep;

use super::auditor::INTERVAL;
use super::offsets::find_coordinator;
use super::topics::SCANS;
use super::{PATIENCE, Site};
use crate::history::Event;
use crate::wire::{Connection, text, topic_name};

const GROUPS_OF_EACH_PROTOCOL: usize = 3;
const CLASSIC_SESSION_MS: i32 = 20 * 60 * 1000;
/// In the other protocol the broker sets the session, at 45 s. A longer outage may rightly end it.
const LONGEST_SILENCE: Duration = Duration::from_secs(40);
const JOIN_GROUP_VERSION: i16 = 7;
const SYNC_GROUP_VERSION: i16 = 4;
const HEARTBEAT_VERSION: i16 = 4;
const CONSUMER_HEARTBEAT_VERSION: i16 = 1;
const ASK_AGAIN: [ResponseError; 3] =
    [NotCoordinator, CoordinatorNotAvailable, CoordinatorLoadInProgress];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Protocol {
    Classic,
    Consumer,
}

pub struct Resident {
    site: Site,
    protocol: Protocol,
    group: String,
    member: StrBytes,
    /// Or its generation.
    epoch: i32,
    owned: Vec<TopicPartitions>,
}

pub(super) fn all(site: &Site) -> impl Iterator<Item = Resident> {
    let resident = |(number, protocol)| Resident {
        site: site.clone(),
        protocol,
        group: format!("residents-{number}"),
        member: text(if protocol == Protocol::Classic { "" } else { "resident" }),
        epoch: 0,
        owned: Vec::new(),
    };
    let protocols = [Protocol::Classic, Protocol::Consumer].repeat(GROUPS_OF_EACH_PROTOCOL);
    (0..).zip(protocols).map(resident)
}

impl Resident {
    /// Before the faults begin, since a late request to join would itself cause a rebalance.
    pub async fn try_to_join(&mut self) -> Result<()> {
        let coordinator = find_coordinator(&self.site, &self.group).await?;
        let connection = &mut self.site.survey.connect(&coordinator).with_patience(PATIENCE);
        match self.protocol {
            Protocol::Classic => self.join_and_sync(connection).await,
            Protocol::Consumer => self.get_partitions(connection).await,
        }
    }

    async fn join_and_sync(&mut self, connection: &mut Connection) -> Result<()> {
        let request = JoinGroupRequest::default()
            .with_group_id(GroupId(text(&self.group)))
            .with_member_id(self.member.clone())
            .with_session_timeout_ms(CLASSIC_SESSION_MS)
            .with_rebalance_timeout_ms(1_000)
            .with_protocol_type(text("torture"))
            .with_protocols(vec![JoinGroupRequestProtocol::default().with_name(text("alone"))]);
        let joined = connection.call(JOIN_GROUP_VERSION, request).await?;
        (self.member, self.epoch) = (joined.member_id, joined.generation_id);
        // A new coordinator knows nothing of an id that the old one had only offered.
        if joined.error_code == UnknownMemberId.code() {
            self.member = text("");
        }
        ensure!(joined.error_code == 0, "joining gives {}", joined.error_code);
        let request = SyncGroupRequest::default()
            .with_group_id(GroupId(text(&self.group)))
            .with_member_id(self.member.clone())
            .with_generation_id(self.epoch);
        let code = connection.call(SYNC_GROUP_VERSION, request).await?.error_code;
        ensure!(code == 0, "syncing gives {code}");
        Ok(())
    }

    async fn get_partitions(&mut self, connection: &mut Connection) -> Result<()> {
        let request = self
            .consumer_heartbeat()
            .with_rebalance_timeout_ms(CLASSIC_SESSION_MS)
            .with_subscribed_topic_names(Some(vec![topic_name(SCANS)]));
        let answer = connection.call(CONSUMER_HEARTBEAT_VERSION, request).await?;
        self.epoch = if answer.error_code == 0 { answer.member_epoch } else { 0 };
        ensure!(answer.error_code == 0, "joining gives {}", answer.error_code);
        let given = answer.assignment.into_iter().flat_map(|it| it.topic_partitions);
        self.owned.extend(given.map(|it| {
            TopicPartitions::default().with_topic_id(it.topic_id).with_partitions(it.partitions)
        }));
        ensure!(!self.owned.is_empty(), "it has no partitions yet");
        Ok(())
    }

    pub async fn stay(self) {
        let (mut known_to, mut heard) = (None, Instant::now());
        while !self.site.is_stopping() {
            sleep(INTERVAL).await;
            let asked = Instant::now();
            let Ok((coordinator, eviction)) = self.call_in().await else { continue };
            if let Some(error) = eviction {
                if self.protocol == Protocol::Classic || heard.elapsed() < LONGEST_SILENCE {
                    self.site.pen.write(Event::Complaint { client: self.group.clone(), error });
                }
                return;
            }
            heard = asked;
            if known_to.replace(coordinator.clone()).is_some_and(|old| old != coordinator) {
                self.site.pen.write(Event::Stayed { group: self.group.clone() });
            }
        }
    }

    /// Who answered, and what shows that they did not know it as it was.
    async fn call_in(&self) -> Result<(String, Option<String>)> {
        let coordinator = find_coordinator(&self.site, &self.group).await?;
        let connection = &mut self.site.survey.connect(&coordinator);
        let (code, epoch) = match self.protocol {
            Protocol::Classic => {
                let request = HeartbeatRequest::default()
                    .with_group_id(GroupId(text(&self.group)))
                    .with_member_id(self.member.clone())
                    .with_generation_id(self.epoch);
                (connection.call(HEARTBEAT_VERSION, request).await?.error_code, self.epoch)
            }
            Protocol::Consumer => {
                let request = self.consumer_heartbeat();
                let answer = connection.call(CONSUMER_HEARTBEAT_VERSION, request).await?;
                (answer.error_code, answer.member_epoch)
            }
        };
        let error = ResponseError::try_from_code(code);
        ensure!(error.is_none_or(|error| !ASK_AGAIN.contains(&error)), "it must ask again");
        let eviction = (error.is_some() || epoch != self.epoch)
            .then(|| format!("in epoch {}, {coordinator} says {error:?} and {epoch}", self.epoch));
        Ok((coordinator, eviction))
    }

    fn consumer_heartbeat(&self) -> ConsumerGroupHeartbeatRequest {
        ConsumerGroupHeartbeatRequest::default()
            .with_group_id(GroupId(text(&self.group)))
            .with_member_id(self.member.clone())
            .with_member_epoch(self.epoch)
            .with_topic_partitions(Some(self.owned.clone()))
    }
}
