//! The answer to a DescribeConfigs, encoded a row at a time, since it can take too long to build in
//! one step. Its rows are also several times smaller that way.

use bytes::BytesMut;
use kafka_protocol::messages::describe_configs_response::DescribeConfigsResult;

use super::codec::Encode;
use super::wire::Writer;
use super::{Response, Unencodable};

const FLEXIBLE_VERSION: i16 = 4;

pub struct ConfigRows {
    body: BytesMut,
    version: i16,
    count: usize,
}

impl ConfigRows {
    /// Exactly `rows` must be pushed.
    pub fn new(rows: usize, version: i16) -> Self {
        let mut this = Self { body: BytesMut::new(), version, count: 0 };
        this.writer().milliseconds(Default::default());
        this.writer().length(Some(rows));
        this
    }

    /// Adds nothing if it fails.
    pub fn push(&mut self, row: &DescribeConfigsResult) -> Result<(), Unencodable> {
        let before = self.body.len();
        row.write_body(self.version, &mut self.body).inspect_err(|_| self.body.truncate(before))?;
        self.count += 1;
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> usize {
        self.body.len()
    }

    pub fn finish(mut self) -> Response {
        self.writer().no_tags();
        Response::Encoded(self.body.freeze())
    }

    fn writer(&mut self) -> Writer<'_> {
        Writer { out: &mut self.body, flexible: self.version >= FLEXIBLE_VERSION }
    }
}
