//! What is known of a batch from its request alone. It outlives the batch, which an append consumes.

use hawser_access::{Rights, User};
use hawser_coordinator::transactions::Source;
use hawser_model::Instant;
use hawser_model::metadata::Cluster;
use hawser_protocol::batch::{Keyless, Stamp, Submitted};
use hawser_protocol::kafka::produce::{self, PartitionData, Refusal};
use hawser_protocol::kafka::{StrBytes, TopicRef};

use super::ownership::{self, Aliases};
use super::state::{Attempt, Records};
use crate::config::ListenerId;
use crate::event::ConnectionId;
use crate::fragile_writers::Writer;
use crate::requests::profile::Profile;

/// What all the batches of one request have in common.
pub struct Sender<'a> {
    pub source: Source,
    pub profile: Profile,
    pub listener: ListenerId,
    pub user: &'a User,
    pub rights: &'a Rights,
    pub version: i16,
    pub acks: i16,
    /// Counts the broker's Produce requests.
    pub serial: u64,
    pub transactional_id: Option<&'a StrBytes>,
}

/// Who sent a batch, and to which partition.
#[derive(Debug)]
pub struct Origin {
    pub connection: ConnectionId,
    pub listener: ListenerId,
    pub topic: TopicRef,
    pub index: i32,
    /// With the id under which the partition knows the producer.
    pub stamp: Option<Stamp>,
    pub aliases: Option<Aliases>,
    /// Present if `stamp` is.
    pub attempt: Option<Attempt>,
    pub version: i16,
    pub writes_one_at_a_time: bool,
    /// Whether its client is known to be a [fragile writer](crate::fragile_writers).
    is_fragile: bool,
    pub is_answered: bool,
    /// That of its request.
    pub serial: u64,
    pub keyless: Keyless,
    /// When its connection was opened.
    pub opened_at: Instant,
}

impl Origin {
    /// Also returns the batch, [sealed](ownership::seal) for its user, or why it could not be decoded.
    pub fn of(
        cluster: &Cluster,
        sender: &Sender,
        PartitionData { topic, index, mut batch }: PartitionData,
    ) -> (Self, Result<Submitted, Refusal>) {
        let connection = ConnectionId(sender.source.connection);
        let aliases = batch.as_mut().ok().and_then(|it| ownership::seal(cluster, it, sender.user));
        let sealed = batch.as_ref().ok();
        let origin = Self {
            connection,
            listener: sender.listener,
            topic,
            index,
            stamp: sealed.and_then(|it| it.contents.producer),
            aliases,
            attempt: sealed.and_then(|it| attempt(it, connection, sender.version)),
            version: sender.version,
            writes_one_at_a_time: sender.profile.writes_one_at_a_time,
            is_fragile: sender.acks == 0
                || sender.profile.abort_hangs_at_refusal && sender.transactional_id.is_some()
                || sender.profile.may_repeat_whole_requests
                    && sealed.is_some_and(|it| it.has_zeros_for_unknown),
            is_answered: sender.acks != 0,
            serial: sender.serial,
            keyless: sealed.map(|it| it.keyless.clone()).unwrap_or_default(),
            opened_at: sender.source.opened_at,
        };
        (origin, batch)
    }

    /// `None` if it surely survives a change of leader.
    pub fn as_writer(&self) -> Option<Writer> {
        if self.is_fragile {
            Some(Writer::Fragile)
        } else {
            self.stamp.is_none().then_some(Writer::WithoutIdempotence(self.connection))
        }
    }
}

fn attempt(batch: &Submitted, connection: ConnectionId, version: i16) -> Option<Attempt> {
    let Submitted { contents, fingerprints, .. } = batch;
    Some(Attempt {
        connection,
        sequence: contents.producer?.sequence.unwrap_or_default(),
        span: contents.span,
        records: Records {
            fingerprint: fingerprints.stored(),
            max_timestamp: contents.max_timestamp,
            first: fingerprints.first_record(),
        },
        may_reuse: version < produce::UNCHANGED_RETRIES_VERSION,
    })
}
