//! One connection to a broker, made when first needed.
//!
//! # Invariant
//!
//! Any error or timeout closes the socket, so an answer is never paired with the wrong request.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::messages::{
    ApiKey, ApiVersionsRequest, RequestHeader, ResponseHeader, SaslAuthenticateRequest,
    SaslHandshakeRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::{Login, text};

/// Shorter than most faults, so that they cause retries.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RESPONSE_BYTES: u32 = 64 << 20;
const SASL_VERSION: i16 = 1;
const API_VERSIONS_VERSION: i16 = 3;
/// How often a careless connection is given up with its requests still on their way.
const LATE_CHANCE: f64 = 0.05;
/// Most late requests take far less.
pub const LONGEST_DELAY: Duration = Duration::from_secs(4);

trait Stream: AsyncRead + AsyncWrite + Unpin + Send + Sync {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Stream for T {}

type Socket = Box<dyn Stream>;

pub struct Connection {
    address: String,
    socket: Option<Socket>,
    login: Option<Login>,
    patience: Duration,
    is_careless: bool,
}

impl Connection {
    pub fn to(address: &str, login: Option<Login>) -> Self {
        let address = address.to_owned();
        Self { address, socket: None, login, patience: REQUEST_TIMEOUT, is_careless: false }
    }

    /// A careless connection fails some calls at once, and sends their requests later on the socket
    /// that it has given up, as a kernel does that keeps retransmitting.
    pub fn careless(self, is_careless: bool) -> Self {
        Self { is_careless, ..self }
    }

    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Keeps the socket if it leads there already.
    pub fn point_at(&mut self, address: &str) {
        if self.address != address {
            (self.address, self.socket) = (address.to_owned(), None);
        }
    }

    pub async fn call<R: Request>(&mut self, version: i16, request: R) -> Result<R::Response> {
        Ok(self.pipeline(version, &[request]).await?.remove(0))
    }

    /// Sends every request before it reads any answer.
    pub async fn pipeline<R: Request>(
        &mut self,
        version: i16,
        requests: &[R],
    ) -> Result<Vec<R::Response>> {
        let socket = self.socket.take();
        let attempt = async {
            let mut socket = match socket {
                Some(socket) => socket,
                None => self.open().await?,
            };
            if self.is_careless && rand::random_bool(LATE_CHANCE) {
                tokio::spawn(send_late(socket, encode(version, requests)?, R::KEY));
                bail!("the connection is given up");
            }
            let responses = exchange(&mut socket, version, requests).await?;
            anyhow::Ok((socket, responses))
        };
        let outcome = timeout(self.patience, attempt).await;
        let (socket, responses) =
            outcome.with_context(|| format!("{} did not answer", self.address))??;
        self.socket = Some(socket);
        Ok(responses)
    }

    async fn open(&self) -> Result<Socket> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        let Some(login) = &self.login else { return self.greet(Box::new(socket)).await };
        let mut socket: Socket = Box::new(login.encrypt(socket).await?);
        let offer = SaslHandshakeRequest::default().with_mechanism(text("PLAIN"));
        exchange(&mut socket, SASL_VERSION, &[offer]).await?;
        let greeting = SaslAuthenticateRequest::default().with_auth_bytes(login.greeting().into());
        let code = exchange(&mut socket, SASL_VERSION, &[greeting]).await?[0].error_code;
        ensure!(code == 0, "{} cannot log in: {code}", login.user);
        Ok(socket)
    }

    /// No broker can tell that a request is late if it is the first on its connection.
    async fn greet(&self, mut socket: Socket) -> Result<Socket> {
        if self.is_careless {
            let greeting = ApiVersionsRequest::default()
                .with_client_software_name(text("torture"))
                .with_client_software_version(text("1"));
            exchange(&mut socket, API_VERSIONS_VERSION, &[greeting]).await?;
        }
        Ok(socket)
    }
}

async fn send_late(mut socket: Socket, frames: BytesMut, key: i16) -> Result<()> {
    sleep(LONGEST_DELAY.mul_f64(rand::random::<f64>().powi(4))).await;
    socket.write_all(&frames).await?;
    socket.flush().await?;
    // Only the closure behind it tells a late commit from a timely rewind.
    if key == ApiKey::OffsetCommit as i16 {
        socket.shutdown().await?;
    }
    // A broker that saw the socket close might drop the requests unread.
    timeout(REQUEST_TIMEOUT, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await??;
    Ok(())
}

async fn exchange<R: Request>(
    socket: &mut Socket,
    version: i16,
    requests: &[R],
) -> Result<Vec<R::Response>> {
    socket.write_all(&encode(version, requests)?).await?;
    socket.flush().await?;
    let mut responses = Vec::new();
    for correlation_id in 0..requests.len() {
        responses.push(receive::<R>(socket, version, correlation_id as i32).await?);
    }
    Ok(responses)
}

fn encode<R: Request>(version: i16, requests: &[R]) -> Result<BytesMut> {
    let mut frames = BytesMut::new();
    for (correlation_id, request) in (0..).zip(requests) {
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(correlation_id)
            .with_client_id(Some(text("torture")));
        let mut frame = BytesMut::new();
        header.encode(&mut frame, R::header_version(version))?;
        request.encode(&mut frame, version)?;
        frames.put_u32(frame.len().try_into()?);
        frames.put(frame);
    }
    Ok(frames)
}

async fn receive<R: Request>(
    socket: &mut Socket,
    version: i16,
    correlation_id: i32,
) -> Result<R::Response> {
    let length = socket.read_u32().await?;
    ensure!(length <= MAX_RESPONSE_BYTES, "an answer claims {length} bytes");
    let mut frame = vec![0; length as usize];
    socket.read_exact(&mut frame).await?;
    let mut frame = Bytes::from(frame);
    let header = ResponseHeader::decode(&mut frame, R::Response::header_version(version))?;
    ensure!(header.correlation_id == correlation_id, "an answer came out of turn");
    R::Response::decode(&mut frame, version)
}
