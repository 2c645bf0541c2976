//! What each broker says about the cluster, asked for again and again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use kafka_protocol::messages::MetadataRequest;
use rand::seq::IndexedRandom;
use uuid::Uuid;

use super::{Connection, Login, life_name};
use crate::history::{Moment, Partition};

const METADATA_VERSION: i16 = 12;
const INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct Survey {
    addresses: Arc<[String]>,
    login: Option<Login>,
    state: Arc<Mutex<State>>,
}

#[derive(Debug, Default)]
struct State {
    /// The latest answer from each address.
    views: BTreeMap<String, Arc<View>>,
    brokers: BTreeMap<i32, String>,
    /// Of the highest epoch that anyone has named.
    placements: BTreeMap<Partition, Placement>,
    deleted_topics: BTreeSet<String>,
}

/// One broker's answer.
#[derive(Clone, Debug, Default)]
pub struct View {
    pub asked: Moment,
    cluster_name: String,
    pub brokers: BTreeMap<i32, String>,
    pub placements: BTreeMap<Partition, Placement>,
    pub topic_ids: BTreeMap<String, Uuid>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    pub leader: Option<i32>,
    pub epoch: i32,
    pub brokers: Vec<i32>,
    pub in_sync: Vec<i32>,
}

impl Survey {
    /// `addresses` must be those of all the brokers.
    pub fn of(addresses: &[String], login: Option<Login>) -> Self {
        Self { addresses: addresses.into(), login, state: Arc::default() }
    }

    pub fn addresses(&self) -> &[String] {
        &self.addresses
    }

    pub fn any_address(&self) -> &str {
        self.addresses.choose(&mut rand::rng()).expect("a cluster has brokers")
    }

    pub fn login(&self) -> Option<&Login> {
        self.login.as_ref()
    }

    pub fn connect(&self, address: &str) -> Connection {
        Connection::to(address, self.login.clone())
    }

    pub fn connect_to_any(&self) -> Connection {
        self.connect(self.any_address())
    }

    /// Keeps asking one broker, and shows each answer to `watch`.
    pub async fn keep_asking(self, address: String, mut watch: impl FnMut(&View)) {
        let mut connection = self.connect(&address);
        loop {
            if let Ok(view) = View::ask(&mut connection).await {
                watch(&view);
                self.absorb(&address, view);
            }
            tokio::time::sleep(INTERVAL).await;
        }
    }

    fn absorb(&self, address: &str, view: View) {
        let mut state = self.state.lock().unwrap();
        state.brokers.extend(view.brokers.clone());
        for (partition, placement) in &view.placements {
            let known = state.placements.get(partition);
            let is_news = known.is_none_or(|known| known.epoch <= placement.epoch);
            if is_news && !state.deleted_topics.contains(&partition.topic) {
                state.placements.insert(partition.clone(), placement.clone());
            }
        }
        state.views.insert(address.to_owned(), Arc::new(view));
    }

    /// It has been deleted, whatever a broker may still say.
    pub fn forget(&self, topic: &str) {
        let mut state = self.state.lock().unwrap();
        state.placements.retain(|partition, _| partition.topic != topic);
        state.deleted_topics.insert(topic.to_owned());
    }

    pub fn placement(&self, partition: &Partition) -> Option<Placement> {
        self.state.lock().unwrap().placements.get(partition).cloned()
    }

    pub fn partitions(&self) -> Vec<Partition> {
        self.state.lock().unwrap().placements.keys().cloned().collect()
    }

    pub fn brokers(&self) -> BTreeMap<i32, String> {
        self.state.lock().unwrap().brokers.clone()
    }

    pub fn leader_address(&self, partition: &Partition) -> Option<String> {
        let state = self.state.lock().unwrap();
        state.brokers.get(&state.placements.get(partition)?.leader?).cloned()
    }

    pub fn cluster_name(&self) -> String {
        let state = self.state.lock().unwrap();
        let names = state.views.values().map(|view| &view.cluster_name);
        names.max().cloned().unwrap_or_default()
    }

    pub fn view(&self, address: &str) -> Option<Arc<View>> {
        self.state.lock().unwrap().views.get(address).cloned()
    }
}

impl View {
    pub async fn ask(connection: &mut Connection) -> Result<Self> {
        let mut view = Self { asked: Moment::now(), ..Self::default() };
        let request = MetadataRequest::default().with_topics(None);
        let response = connection.call(METADATA_VERSION, request).await?;
        view.cluster_name = response.cluster_id.unwrap_or_default().to_string();
        for broker in &response.brokers {
            view.brokers.insert(broker.node_id.0, format!("{}:{}", broker.host, broker.port));
        }
        for topic in &response.topics {
            let Some(name) = &topic.name else { continue };
            view.topic_ids.insert(name.to_string(), topic.topic_id);
            let name = &life_name(name, topic.topic_id);
            for partition in &topic.partitions {
                let placement = Placement {
                    leader: Some(partition.leader_id.0).filter(|&id| id >= 0),
                    epoch: partition.leader_epoch,
                    brokers: partition.replica_nodes.iter().map(|id| id.0).collect(),
                    in_sync: partition.isr_nodes.iter().map(|id| id.0).collect(),
                };
                view.placements.insert(Partition::new(name, partition.partition_index), placement);
            }
        }
        Ok(view)
    }
}
