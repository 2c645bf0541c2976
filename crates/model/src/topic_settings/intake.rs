//! The topic configs for which a batch's records must be read again before it is appended.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// With the default, a batch is stored as it came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intake {
    /// `compression.type`. `None` keeps the producer's.
    pub compression: Option<Codec>,
    /// `compression.gzip.level` and `compression.zstd.level`. `None` is the codec's default.
    pub gzip_level: Option<u8>,
    pub zstd_level: Option<i64>,
    /// `message.timestamp.before.max.ms` and `message.timestamp.after.max.ms`.
    pub most_before: Option<Duration>,
    pub most_after: Option<Duration>,
    /// `max.decompressed.message.bytes`, for each record of a compressed batch.
    pub most_record_bytes: Option<u32>,
}

/// The variants are in the order of Kafka's codec ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    #[default]
    None,
    Gzip,
    Snappy,
    Lz4,
    Zstd,
}

impl Codec {
    pub const ALL: [Self; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];
}

hawser_format::schema! {
    struct Intake {
        0 compression: Option<Codec> [optional], 1 gzip_level: Option<u8> [optional],
        2 zstd_level: Option<i64> [optional], 3 most_before: Option<Duration> [optional],
        4 most_after: Option<Duration> [optional], 5 most_record_bytes: Option<u32> [optional],
    }
    enum Codec { 0 None, 1 Gzip, 2 Snappy, 3 Lz4, 4 Zstd }
}
