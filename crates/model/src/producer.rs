//! The ids, epochs and sequence numbers of idempotent and transactional producers.

use serde::{Deserialize, Serialize};

use crate::metadata::ClusterSecret;
use crate::{BrokerEpoch, number, signed_on_the_wire};

number! {
    /// One session of one idempotent producer.
    ProducerId(u64), "{}"
}
signed_on_the_wire!(ProducerId, i64);

number! {
    /// Rises when a producer restarts its sequence numbers, or is replaced. It is unrelated to the
    /// leader epoch.
    ProducerEpoch(u16), "{}"
}
signed_on_the_wire!(ProducerEpoch, i16);

impl ProducerEpoch {
    /// No transactional producer is given this epoch, so a marker that has it fences every one.
    pub const LAST: Self = Self(i16::MAX as u16);
}

number! {
    /// Numbers a producer's records within one partition and epoch. Wraps to 0 after `i32::MAX`.
    Sequence(u32), "{}"
}
signed_on_the_wire!(Sequence, i32);

number! {
    /// Counts the topics that were created under the name of a deleted one.
    Recreation(u32), "{}"
}

number! {
    /// The producer ids that only one run of one broker may issue.
    ProducerRange(u32), "{}"
}

impl ProducerRange {
    /// This is not a power of two because recovering lost metadata skips 2^20 broker epochs, and
    /// the epochs after the skip must not map to the same ranges as those before it.
    pub const COUNT: u32 = 1_000_000;

    /// The range of a process for which the controller has chosen none.
    pub const fn of(broker_epoch: BrokerEpoch) -> Self {
        Self(broker_epoch.get() % Self::COUNT)
    }
}

/// The layout of an id that Hawser issues, from the highest bit: a 0, a 1, the issuing process's
/// range (20 bits), the re-creations since that range's base (10 bits), and a serial number (32 bits).
impl ProducerId {
    /// Apache Kafka counts its ids up from 0, so ids in a topic copied from Kafka never have this
    /// bit.
    const ISSUED_HERE: u64 = 1 << 62;
    const BOUND: u64 = 1 << 61;
    const IN_FAMILY: u64 = 1 << 60;
    const USER_BITS: u64 = u32::MAX as u64;
    pub(crate) const RECREATIONS: u32 = 1 << 10;

    /// Each run of each broker owns a range of ids, so issuing one needs no controller.
    pub const fn issued_by(range: ProducerRange, recreations: u32, serial: u32) -> Self {
        let count =
            if recreations < Self::RECREATIONS { recreations } else { Self::RECREATIONS - 1 };
        let high = range.0 * Self::RECREATIONS + count;
        Self(Self::ISSUED_HERE | (high as u64) << 32 | serial as u64)
    }

    /// The id under which partitions know what `user` writes with this id. Nobody without the secret
    /// can find an id and a user that stand for a given one.
    ///
    /// Its bits are 0001, a hash of this id (28 bits), and one of this id and the user (32 bits). So
    /// the ids of one producer under all its logins are a *family*, and can be found together.
    pub fn of_user(self, user: &str, secret: &ClusterSecret) -> Self {
        let own = self.bound_to(user, secret).0 & Self::USER_BITS;
        Self(self.of_any_user(secret).0 | own.max(1))
    }

    /// The [family](Self::family) of [`Self::of_user`].
    pub fn of_any_user(self, secret: &ClusterSecret) -> Self {
        let hash = u128::from_le_bytes(secret.hash("producer family", &[&self.0.to_le_bytes()]));
        Self(Self::IN_FAMILY | (hash as u64 % Self::IN_FAMILY)).family()
    }

    /// Whether this id may have come from [`Self::of_user`].
    pub const fn has_family(self) -> bool {
        self.0 / Self::IN_FAMILY == 1
    }

    /// Stands for all the ids of this one's family, and is none of them. An id that has no family
    /// stands for itself.
    pub const fn family(self) -> Self {
        if self.has_family() { Self(self.0 & !Self::USER_BITS) } else { self }
    }

    /// What feature level 4 has in place of [`Self::of_user`]. The highest bits are 001, as in no id
    /// that is issued.
    pub fn bound_to(self, user: &str, secret: &ClusterSecret) -> Self {
        let hash = secret.hash("producer id", &[user.as_bytes(), &self.0.to_le_bytes()]);
        Self(Self::BOUND | (u128::from_le_bytes(hash) as u64 % Self::BOUND))
    }

    /// In a mirror's copy, a marker of this id ends every transaction that was copied.
    pub const ALL_COPIED: Self = Self(Self::ISSUED_HERE - 1);

    /// Whether a Hawser cluster, this one or any other, may have issued it.
    pub fn may_be_issued_here(self) -> bool {
        self.0 & Self::ISSUED_HERE != 0
    }

    /// The id that a transaction of the cluster `source` has in a mirror's copy. Only one that Hawser
    /// may issue is changed, so a copy of the copy keeps it.
    pub fn copied_from(self, source: &str) -> Self {
        let key = ClusterSecret::new([0; 16]);
        if self.may_be_issued_here() { self.bound_to(source, &key) } else { self }
    }

    /// Whether this id may have come from [`Self::bound_to`].
    pub fn is_bound(self) -> bool {
        self.0 / Self::BOUND == 1
    }

    /// Its range, and the re-creations that it has counted. `None` if Hawser has not issued it.
    pub(crate) fn origin(self) -> Option<(ProducerRange, u32)> {
        let high = (self.0.checked_sub(Self::ISSUED_HERE)? >> 32) as u32;
        Some((ProducerRange(high / Self::RECREATIONS), high % Self::RECREATIONS))
    }
}

impl Sequence {
    pub const ZERO: Self = Self(0);
    const MASK: u32 = i32::MAX as u32;

    pub const fn plus(self, records: u32) -> Self {
        Self(self.0.wrapping_add(records) & Self::MASK)
    }

    pub const fn minus(self, records: u32) -> Self {
        Self(self.0.wrapping_sub(records) & Self::MASK)
    }

    /// Whether this comes after `other`, allowing for wrap-around: the shorter distance counts.
    pub const fn is_after(self, other: Self) -> bool {
        let distance = self.minus(other.0).0;
        distance != 0 && distance <= Self::MASK / 2
    }
}

/// A producer's id and epoch. A higher epoch fences every earlier producer with the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProducerIdentity {
    pub id: ProducerId,
    pub epoch: ProducerEpoch,
}

impl ProducerIdentity {
    pub fn from_wire(id: i64, epoch: i16) -> Option<Self> {
        Some(Self { id: ProducerId::from_wire(id)?, epoch: ProducerEpoch::from_wire(epoch)? })
    }
}

number! {
    /// Counts the transactions of one transactional id, from 1, and wraps as a [`Sequence`] does.
    /// A marker carries it where Kafka puts the coordinator's epoch.
    TransactionSerial(u32), "{}"
}
signed_on_the_wire!(TransactionSerial, i32);

impl TransactionSerial {
    pub const fn next(self) -> Self {
        self.plus(1)
    }

    pub const fn plus(self, count: u32) -> Self {
        Self((self.0 + count - 1) % Sequence::MASK + 1)
    }

    /// Like [`Self::is_after`], where 0 stands for no transaction, which all others follow.
    pub const fn follows(self, other: Self) -> bool {
        self.0 > 0 && (other.0 == 0 || self.is_after(other))
    }

    pub const fn is_after(self, other: Self) -> bool {
        Sequence(self.0).is_after(Sequence(other.0))
    }
}

/// The transactions of one producer id that some batches can belong to, if their marker is lost. A batch
/// carries no serial number, so only the markers around it, and its coordinator, narrow them down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspects {
    /// The serial number of the producer's last marker before the batches, or zero.
    pub after: TransactionSerial,
    /// `None` while nothing bounds them.
    pub last: Option<TransactionSerial>,
    /// The batches are known to have been committed.
    pub has_committed: bool,
}

impl Suspects {
    /// For a producer id that is out of use, and whose end nobody remembers.
    pub const fn end_of_all_after(after: TransactionSerial) -> TransactionSerial {
        after.plus(Sequence::MASK / 4)
    }

    pub fn contains(self, serial: TransactionSerial) -> bool {
        serial.follows(self.after) && self.last.is_none_or(|last| !serial.follows(last))
    }

    pub fn is_empty(self) -> bool {
        !self.contains(self.after.next())
    }

    /// The batches' transaction, if that is certain.
    pub fn only(self) -> Option<TransactionSerial> {
        self.last.filter(|&last| self.has_committed && last == self.after.next())
    }
}
