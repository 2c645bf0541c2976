//! The ways in which a batch can be invalid, and what its producer is told.

use kafka_protocol::error::ResponseError as ErrorCode;

/// What is wrong with a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", self.message())]
pub enum Invalid {
    NotOneBatch,
    Length,
    Format,
    Checksum,
    Attributes,
    Codec,
    Compression,
    Unportable,
    TooLarge,
    Count,
    Offsets,
    Record,
    Producer,
}

impl Invalid {
    pub fn code(self) -> ErrorCode {
        match self {
            Self::Length | Self::Checksum => ErrorCode::CorruptMessage,
            Self::Codec => ErrorCode::UnsupportedCompressionType,
            Self::TooLarge => ErrorCode::MessageTooLarge,
            _ => ErrorCode::InvalidRecord,
        }
    }

    pub fn message(self) -> &'static str {
        match self {
            Self::NotOneBatch => "send exactly one whole batch for each partition",
            Self::Length => "the batch is shorter than its own header",
            Self::Format => "only batches of format 2 (Kafka 0.11 and later) are accepted",
            Self::Checksum => "the batch does not match its CRC",
            Self::Attributes => "the batch has an attribute that only a broker may set",
            Self::Codec => "the batch's compression is unknown, or too new for this request",
            Self::Compression => "the records cannot be decompressed",
            Self::Unportable => {
                "some consumers could not decompress the records: send one \
                well-formed frame or gzip member, with no empty block"
            }
            Self::TooLarge => "the records are too large once decompressed: send smaller batches",
            Self::Count => "the batch does not hold the number of records that it declares",
            Self::Offsets => "the records' offsets must count up from 0 to the batch's last",
            Self::Record => "a record is malformed, or a header's name is not UTF-8",
            Self::Producer => "the producer's id, epoch and sequence must be given together",
        }
    }
}

/// Where a batch comes from. A log may hold what earlier releases accepted, and must stay readable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Producer,
    Log,
}

impl Origin {
    /// Holds a producer's batch to a rule that some consumer relies on.
    pub fn demand(self, holds: impl FnOnce() -> bool) -> Result<(), Invalid> {
        if self == Self::Log || holds() { Ok(()) } else { Err(Invalid::Unportable) }
    }
}
