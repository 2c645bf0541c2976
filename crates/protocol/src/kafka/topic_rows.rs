//! The topics of an answer to Metadata, encoded a row at a time, since all of them can take too long
//! to build in one step.

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::messages::MetadataResponse;
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;

use super::Unencodable;
use super::codec::Encode;
use super::wire::Writer;

const FLEXIBLE_VERSION: i16 = 9;

pub struct TopicRows {
    rows: BytesMut,
    version: i16,
    count: usize,
}

impl TopicRows {
    pub fn new(version: i16) -> Self {
        Self { rows: BytesMut::new(), version, count: 0 }
    }

    pub fn push(&mut self, row: &MetadataResponseTopic) -> Result<(), Unencodable> {
        self.count += 1;
        row.write_body(self.version, &mut self.rows)
    }

    /// The body of `rest`, which has no topics, with these rows as its topics.
    pub fn finish(self, rest: &MetadataResponse) -> Result<Bytes, Unencodable> {
        assert!(rest.topics.is_empty(), "the rows take the place of an empty list");
        // After the topics come the cluster's operations or an error code, and the number of tags.
        let (count_bytes, tail_bytes) = match self.version {
            ..=7 => (4, 0),
            8 => (4, 4),
            9..=10 => (1, 5),
            11..=12 => (1, 1),
            13.. => (1, 3),
        };
        let mut body = BytesMut::new();
        rest.write_body(self.version, &mut body)?;
        let tail = body.split_off(body.len() - tail_bytes).to_vec();
        body.truncate(body.len() - count_bytes);
        Writer { out: &mut body, flexible: self.version >= FLEXIBLE_VERSION }
            .length(Some(self.count));
        body.reserve(self.rows.len() + tail.len());
        body.put_slice(&self.rows);
        body.put_slice(&tail);
        Ok(body.freeze())
    }
}
