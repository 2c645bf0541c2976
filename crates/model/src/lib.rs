//! The types that every other crate uses: ids, offsets, epochs, time and the cluster's metadata.

mod cluster_time;
mod compaction;
pub mod dynamic;
mod epoch;
mod id;
mod leader_gaps;
pub mod metadata;
pub mod mirroring;
mod offset;
mod offset_set;
pub mod prefetch;
mod producer;
mod schema;
pub mod text;
mod time;
mod topic_settings;

pub use cluster_time::{AgeAdjustments, ClusterNow, Interruption, MOST_STAMP_LEAD};
pub use compaction::CompactionMarks;
pub use dynamic::share;
pub use epoch::{BrokerEpoch, LeaderEpoch, LogPosition, PartitionEpoch};
pub use hawser_format::{FeatureLevel, FeatureLevels};
pub use id::{DiskId, MetadataLogId, NodeId, Nonce, PartitionId, ReplicaId, TopicId};
pub use leader_gaps::{LeaderGap, LeaderGaps};
pub use offset::Offset;
pub use offset_set::{OffsetSet, intersection};
pub use producer::{
    ProducerEpoch, ProducerId, ProducerIdentity, ProducerRange, Recreation, Sequence, Suspects,
    TransactionSerial,
};
pub use time::{Instant, Now, Timestamp};
pub use topic_settings::{Cleanup, Compaction, Retention, TimestampKind, TopicSettings};
pub use topic_settings::{Codec, Intake, SettingValue, TOPIC_SETTINGS, TopicSetting};
pub use topic_settings::{CopyLag, Tiering};

/// A hash map whose order depends only on its history, so that a simulation replays exactly.
/// Its hash is not keyed: where a client picks the keys freely, use a `BTreeMap`.
pub type Map<K, V> = rustc_hash::FxHashMap<K, V>;

/// The set that goes with [`Map`].
pub type Set<T> = rustc_hash::FxHashSet<T>;

/// Equal in all processes of one build, and not keyed. It is never stored.
pub fn hash_of(value: impl std::hash::Hash) -> u64 {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// Declares an integer with a meaning of its own, so that swapped arguments fail to compile.
macro_rules! number {
    ($(#[$doc:meta])* $name:ident($(#[$field:meta])* $inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            serde::Serialize, serde::Deserialize,
        )]
        pub struct $name($(#[$field])* $inner);

        hawser_format::schema! { newtype $name($inner) }

        impl $name {
            pub const fn new(value: $inner) -> Self {
                Self(value)
            }

            pub const fn get(self) -> $inner {
                self.0
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}({self})", stringify!($name))
            }
        }
    };
}

/// Converts to and from Kafka's signed form, in which any negative number means "none".
macro_rules! signed_on_the_wire {
    ($name:ident, $wire:ty) => {
        impl $name {
            pub fn from_wire(value: $wire) -> Option<Self> {
                value.try_into().ok().map(Self)
            }

            pub const fn to_wire(self) -> $wire {
                self.0 as $wire
            }
        }
    };
}

/// Adds `next` to number types whose values are assigned in sequence.
macro_rules! counted {
    ($($name:ident),*) => {$(
        impl $name {
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }
    )*};
}

pub(crate) use {counted, number, signed_on_the_wire};
