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
            Self::TooLarge => "the records are too large once decompressed: send smaller batches",
            Self::Count => "the batch does not hold the number of records that it declares",
            Self::Offsets => "the records' offsets must count up from 0 to the batch's last",
            Self::Record => "a record is malformed",
            Self::Producer => "the producer's id, epoch and sequence must be given together",
        }
    }
}
