//! The inputs that a coordinator gets with each request, and the outputs that it produces.

use hawser_model::metadata::Cluster;
use hawser_model::{
    ClusterNow, LeaderEpoch, PartitionId, ProducerId, ProducerIdentity, TransactionSerial,
};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{JoinGroupResponse, SyncGroupResponse};
use hawser_protocol::peer::share::Synced;
use hawser_protocol::peer::transaction::{Claim, Delivery, Ended, OpenTransaction};

use crate::{Entry, Name, Settings, Workload};

pub struct Context<'a> {
    pub now: ClusterNow,
    /// The leader epoch of the coordinator's own partition.
    pub epoch: LeaderEpoch,
    pub settings: &'a Settings,
    pub cluster: &'a Cluster,
    pub new_producer_id: &'a mut dyn FnMut() -> ProducerId,
    pub out: &'a mut Output,
    pub workload: &'a mut Workload,
    /// The user to whose share of the memory budget a commit or a transactional id is charged. `None`
    /// if ACLs do not apply to the client.
    pub user: Option<Name>,
}

impl Context<'_> {
    pub(crate) fn write(&mut self, entry: Entry) {
        self.workload.spend_on(&entry);
        self.out.entries.push(entry);
    }
}

/// Replies and deliveries must wait until these entries, and all before them, are committed.
#[derive(Debug, Default)]
pub struct Output {
    /// Entries for the coordinator's log. Each is appended as one batch, so it survives whole or
    /// not at all.
    pub entries: Vec<Entry>,
    pub replies: Vec<(Ticket, Reply)>,
    /// Transaction markers to send. Each is output again until all its partitions have committed
    /// it.
    pub deliveries: Vec<Delivery>,
    /// The share groups and partitions whose leaders are to be told of waiting dead letters. These wait for nothing.
    pub reminders: Vec<(Name, PartitionId)>,
}

/// Identifies a request that may have to wait for others. It gets exactly one [`Reply`], unless the
/// coordinator is dropped first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

#[derive(Debug)]
pub enum Reply {
    Joined(JoinGroupResponse),
    Synced(SyncGroupResponse),
    Granted(Granted),
    /// Likewise, for a leader that asks about a producer whose last abort is known.
    GrantedAfterAbort(Granted, Ended),
    /// Those of the open transactions asked about whose producer id this coordinator has issued.
    Claims(Vec<(OpenTransaction, Claim)>),
    SharesSynced(Vec<Synced>),
    Refused(ErrorCode),
}

/// A call on a transactional id has succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Granted {
    /// The producer id and epoch that the caller must use from now on.
    pub producer: ProducerIdentity,
    /// The serial number of the open or latest transaction.
    pub serial: TransactionSerial,
}
