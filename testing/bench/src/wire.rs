//! Kafka's framing, and a blocking connection for whatever is not the producers' hot path.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::{self as m, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};

use crate::tls::Session;

pub const LENGTH_BYTES: usize = 4;

/// A request in the one version that we speak, which Kafka has served since 3.7.
pub trait Spoken: Request {
    const VERSION: i16;
}

macro_rules! spoken {
    ($($request:ident $version:literal),*) => {
        $(impl Spoken for m::$request { const VERSION: i16 = $version; })*
    };
}

spoken!(
    ProduceRequest 10, FetchRequest 12, ListOffsetsRequest 7, MetadataRequest 12,
    CreateTopicsRequest 7, CreateAclsRequest 3, InitProducerIdRequest 4,
    AlterPartitionReassignmentsRequest 0, ListPartitionReassignmentsRequest 0,
    FindCoordinatorRequest 3, JoinGroupRequest 7, SyncGroupRequest 4, HeartbeatRequest 4,
    OffsetCommitRequest 8, OffsetFetchRequest 7, DescribeLogDirsRequest 4, ApiVersionsRequest 0
);

/// Appends a whole frame. Answers come in order, so correlation ids are not used.
pub fn encode<R: Spoken>(request: &R, out: &mut BytesMut) {
    let header = RequestHeader::default()
        .with_request_api_key(R::KEY)
        .with_request_api_version(R::VERSION)
        .with_client_id(Some(StrBytes::from_static_str("bench")));
    let start = out.len();
    out.put_u32(0);
    header
        .encode(out, R::header_version(R::VERSION))
        .and_then(|()| request.encode(out, R::VERSION))
        .expect("our requests use only what their version has");
    fill_in_length(&mut out[start..]);
}

pub fn encode_response<R: Spoken>(response: &R::Response) -> Result<BytesMut> {
    let (header, version) = (ResponseHeader::default(), R::Response::header_version(R::VERSION));
    let size = LENGTH_BYTES + header.compute_size(version)? + response.compute_size(R::VERSION)?;
    let mut frame = BytesMut::with_capacity(size);
    frame.put_u32(0);
    header.encode(&mut frame, version)?;
    response.encode(&mut frame, R::VERSION)?;
    fill_in_length(&mut frame);
    Ok(frame)
}

/// The frame must begin with room for its length.
pub fn fill_in_length(frame: &mut [u8]) {
    let (length, rest) = frame.split_at_mut(LENGTH_BYTES);
    length.copy_from_slice(&(rest.len() as u32).to_be_bytes());
}

/// Decodes a frame whose length has been taken off.
pub fn decode_request<R: Spoken>(mut frame: Bytes) -> Result<R> {
    RequestHeader::decode(&mut frame, R::header_version(R::VERSION))?;
    R::decode(&mut frame, R::VERSION)
}

/// Decodes a frame whose length has been taken off.
pub fn decode<R: Spoken>(mut frame: Bytes) -> Result<R::Response> {
    ResponseHeader::decode(&mut frame, R::Response::header_version(R::VERSION))?;
    R::Response::decode(&mut frame, R::VERSION)
}

pub fn ensure_success(error_code: i16) -> Result<()> {
    match error_code.err() {
        Some(error) => bail!("the broker answered {error:?}"),
        None => Ok(()),
    }
}

pub struct Connection {
    stream: Box<dyn Stream>,
    buffer: BytesMut,
}

trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

impl Connection {
    pub fn open(address: SocketAddr, timeout: Duration) -> Result<Self> {
        let stream = TcpStream::connect_timeout(&address, timeout)?;
        // A connection that is closed in order keeps its port for a minute.
        rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO))?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        let stream: Box<dyn Stream> = match Session::with(address)? {
            Some(session) => Box::new(session.over(stream)),
            None => Box::new(stream),
        };
        Ok(Self { stream, buffer: BytesMut::new() })
    }

    /// After an error the connection is of no more use.
    pub fn call<R: Spoken>(&mut self, request: &R) -> Result<R::Response> {
        encode(request, &mut self.buffer);
        self.stream.write_all(&self.buffer.split())?;
        let mut length = [0; LENGTH_BYTES];
        self.stream.read_exact(&mut length)?;
        self.buffer.resize(u32::from_be_bytes(length) as usize, 0);
        self.stream.read_exact(&mut self.buffer)?;
        decode::<R>(self.buffer.split().freeze())
    }
}
