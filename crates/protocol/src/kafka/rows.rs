//! The long list of an answer, encoded a row at a time, since all of it can take too long to build in
//! one step.

use std::marker::PhantomData;

use bytes::{Bytes, BytesMut};
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::list_transactions_response::TransactionState;
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use kafka_protocol::messages::{ListGroupsResponse, ListTransactionsResponse, MetadataResponse};
use kafka_protocol::protocol::{Encodable, HeaderVersion};

use super::Unencodable;
use super::codec::Encode;
use super::wire::Writer;

/// An answer that consists mostly of one list.
pub trait Table: Encodable + HeaderVersion {
    type Row: Encodable;

    /// The size of the fields that follow the list, without the number of tags.
    fn bytes_after_rows(_version: i16) -> usize {
        0
    }
}

impl Table for ListGroupsResponse {
    type Row = ListedGroup;
}

impl Table for ListTransactionsResponse {
    type Row = TransactionState;
}

impl Table for MetadataResponse {
    type Row = MetadataResponseTopic;

    /// The cluster's operations, or an error code.
    fn bytes_after_rows(version: i16) -> usize {
        match version {
            ..=7 | 11..=12 => 0,
            8..=10 => 4,
            13.. => 2,
        }
    }
}

#[derive(Debug)]
pub struct Rows<T> {
    rows: BytesMut,
    version: i16,
    count: usize,
    table: PhantomData<T>,
}

impl<T: Table> Rows<T> {
    pub fn new(version: i16) -> Self {
        Self { rows: BytesMut::new(), version, count: 0, table: PhantomData }
    }

    pub fn push(&mut self, row: &T::Row) -> Result<(), Unencodable> {
        self.count += 1;
        row.write_body(self.version, &mut self.rows)
    }

    pub fn bytes(&self) -> usize {
        self.rows.len()
    }

    /// The body of `rest`, whose list must be empty, with these rows as its list.
    pub fn finish(self, rest: &T) -> Result<Bytes, Unencodable> {
        let flexible = T::header_version(self.version) > 0;
        let (count_bytes, tag_bytes) = if flexible { (1, 1) } else { (4, 0) };
        let mut head = BytesMut::new();
        rest.write_body(self.version, &mut head)?;
        let tail_bytes = T::bytes_after_rows(self.version) + tag_bytes;
        let tail = head.split_off(head.len() - tail_bytes);
        head.truncate(head.len() - count_bytes);
        Writer { out: &mut head, flexible }.length(Some(self.count));
        // The rows are moved within their own memory, since they may be hundreds of megabytes.
        let mut body = Vec::from(self.rows);
        body.reserve_exact(head.len() + tail.len());
        body.splice(..0, head.iter().copied());
        body.extend_from_slice(&tail);
        body.shrink_to_fit();
        Ok(body.into())
    }
}
