//! A bare connection to one broker, for requests that no stock client would send.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use hawser_protocol::kafka::client::{self, Call};

pub struct Connection {
    socket: TcpStream,
    received: BytesMut,
    sent: i32,
    /// Whether the broker has hung up with a reset, and not in order.
    pub was_reset: bool,
}

impl Connection {
    pub fn open(address: &str) -> Result<Self> {
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(hawser_harness::PATIENCE))?;
        Ok(Self { socket, received: BytesMut::new(), sent: 0, was_reset: false })
    }

    pub fn call<C: Call>(&mut self, version: i16, request: &C) -> Result<C::Response> {
        self.send(version, request)?;
        let frame = self.receive()?.context("the broker hung up")?;
        let (correlation_id, response) = client::decode_response::<C>(frame, version)?;
        ensure!(correlation_id == self.sent, "an answer to request {correlation_id}");
        Ok(response)
    }

    pub fn send<C: Call>(&mut self, version: i16, request: &C) -> Result<()> {
        self.sent += 1;
        let mut frame = BytesMut::new();
        client::encode_request(request, version, self.sent, &mut frame)?;
        self.send_bytes(&frame)
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        Ok(self.socket.write_all(bytes)?)
    }

    /// From now on [`Self::receive`] fails after this long.
    pub fn set_patience(&mut self, patience: Duration) -> Result<()> {
        Ok(self.socket.set_read_timeout(Some(patience))?)
    }

    /// The next frame, or `None` if the broker closes the connection instead.
    pub fn receive(&mut self) -> Result<Option<Bytes>> {
        let mut buffer = [0; 16 << 10];
        loop {
            if let Some(frame) = client::split_response(&mut self.received) {
                return Ok(Some(frame));
            }
            match self.socket.read(&mut buffer) {
                Ok(0) => return Ok(None),
                Ok(count) => self.received.extend_from_slice(&buffer[..count]),
                Err(error) if error.kind() == ErrorKind::ConnectionReset => {
                    self.was_reset = true;
                    return Ok(None);
                }
                Err(error) => return Err(error).context("the broker neither answers nor hangs up"),
            }
        }
    }
}
