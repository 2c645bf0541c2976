//! TLS for every connection that this process opens, if the cluster has it.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::BytesMut;
use parking_lot::RwLock;
use rustls::{ClientConfig, ClientConnection};

/// Who this process is to the cluster that is being measured. There is one at a time.
pub static IDENTITY: RwLock<Option<Arc<ClientConfig>>> = RwLock::new(None);

/// One connection's TLS. It touches no socket itself, so it suits those that never block.
pub struct Session(Box<ClientConnection>);

impl Session {
    /// `None` if the cluster has no TLS.
    pub fn with(broker: SocketAddr) -> io::Result<Option<Self>> {
        let Some(config) = IDENTITY.read().clone() else { return Ok(None) };
        let mut tls =
            ClientConnection::new(config, broker.ip().into()).map_err(io::Error::other)?;
        tls.set_buffer_limit(None);
        Ok(Some(Self(tls.into())))
    }

    pub fn over<S: Read + Write>(self, socket: S) -> impl Read + Write + use<S> {
        rustls::StreamOwned::new(*self.0, socket)
    }

    pub fn encrypt(&mut self, plain: &[u8]) -> io::Result<()> {
        self.0.writer().write_all(plain)
    }

    /// Writes as much as the socket takes.
    pub fn flush(&mut self, mut socket: impl Write) -> io::Result<()> {
        while self.0.wants_write() {
            match self.0.write_tls(&mut socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                other => other?,
            };
        }
        Ok(())
    }

    pub fn decrypt(&mut self, mut received: &[u8], plain: &mut BytesMut) -> io::Result<()> {
        while !received.is_empty() {
            self.0.read_tls(&mut received)?;
            let state = self.0.process_new_packets().map_err(io::Error::other)?;
            let start = plain.len();
            plain.resize(start + state.plaintext_bytes_to_read(), 0);
            self.0.reader().read_exact(&mut plain[start..])?;
        }
        Ok(())
    }
}
