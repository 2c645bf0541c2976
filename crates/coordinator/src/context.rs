//! What a coordinator is told with each request, and what it leaves behind.

use hawser_model::metadata::Cluster;
use hawser_model::{ClusterNow, LeaderEpoch, ProducerId, ProducerIdentity, TransactionSerial};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{JoinGroupResponse, SyncGroupResponse};
use hawser_protocol::peer::transaction::Delivery;

use crate::{Entry, Settings};

pub struct Context<'a> {
    pub now: ClusterNow,
    /// Of the coordinator's own partition.
    pub epoch: LeaderEpoch,
    pub settings: &'a Settings,
    pub cluster: &'a Cluster,
    pub new_producer_id: &'a mut dyn FnMut() -> ProducerId,
    pub out: &'a mut Output,
}

/// Replies and deliveries must wait until these entries, and all before them, are committed.
#[derive(Debug, Default)]
pub struct Output {
    /// Each is appended as one batch, so it survives whole or not at all.
    pub entries: Vec<Entry>,
    pub replies: Vec<(Ticket, Reply)>,
    /// Each comes again until all its partitions have committed its marker.
    pub deliveries: Vec<Delivery>,
}

/// Stands for a request that may have to wait for others. It gets exactly one [`Reply`], unless
/// the machine is dropped first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

#[derive(Debug)]
pub enum Reply {
    Joined(JoinGroupResponse),
    Synced(SyncGroupResponse),
    Granted(Granted),
    Refused(ErrorCode),
}

/// A call on a transactional id has succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Granted {
    /// Who the caller is from now on.
    pub producer: ProducerIdentity,
    /// Of its open or latest transaction.
    pub serial: TransactionSerial,
}
