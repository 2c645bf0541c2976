//! The receiving end of a link.
//!
//! # Invariant
//!
//! A message is delivered only if its sender meant it for this node of this cluster, whatever
//! addresses have been mixed up.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::{Bytes, BytesMut};
use hawser_protocol::peer::{BadFrame, Channel, Hello, Message};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use super::Peers;
use crate::socket;

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const HELLO_CHUNK_BYTES: usize = 1 << 10;
const CHUNK_BYTES: usize = 64 << 10;
/// A refused link is left hanging this long, so that its sender does not flood the log.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

impl Peers {
    pub async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            let (stream, from) = socket::accept(&listener).await;
            tokio::spawn(Arc::clone(&self).greet(stream, from));
        }
    }

    /// Reads the hello, and passes the connection on to its channel's thread.
    async fn greet(self: Arc<Self>, mut stream: TcpStream, from: SocketAddr) {
        let mut unread = BytesMut::new();
        let Ok(hello) = timeout(HELLO_TIMEOUT, self.read_hello(&mut stream, &mut unread)).await
        else {
            return;
        };
        match hello {
            Ok(hello) => {
                let Ok(stream) = stream.into_std() else { return };
                self.thread(hello.channel).clone().spawn(async move {
                    let Err(error) = self.receive(&hello, stream, unread).await;
                    if error.is::<BadFrame>() {
                        tracing::warn!(node = %hello.node, "dropping a link: {error}");
                    }
                });
            }
            Err(error) if error.is::<std::io::Error>() => {}
            Err(error) => {
                tracing::warn!(%from, "refusing a link: {error}");
                sleep(REFUSAL_PAUSE).await;
            }
        }
    }

    async fn read_hello(&self, stream: &mut TcpStream, unread: &mut BytesMut) -> Result<Hello> {
        let hello = loop {
            match Hello::split(unread)? {
                Some(hello) => break hello,
                None => socket::read_more(stream, unread, HELLO_CHUNK_BYTES).await?,
            }
        };
        let Hello { cluster, node, to, .. } = &hello;
        ensure!(*cluster == self.cluster, "node {node} is of the cluster {cluster:?}, not of ours");
        ensure!(*to == self.id, "node {node} expects node {to} at this address");
        ensure!(*node != self.id, "another node has this node's id");
        Ok(hello)
    }

    async fn receive(
        &self,
        hello: &Hello,
        stream: std::net::TcpStream,
        mut unread: BytesMut,
    ) -> Result<Infallible> {
        let mut stream = TcpStream::from_std(stream)?;
        self.locate(hello.node, &hello.address);
        loop {
            let before = unread.len();
            while let Some(mut message) = Message::split(&mut unread)? {
                match hello.channel {
                    // Whoever speaks now knows its address better than old metadata does.
                    Channel::Control => self.locate(hello.node, &hello.address),
                    Channel::Live => unshare(&mut message),
                    Channel::Bulk => {}
                }
                self.roles.deliver(hello.node, message);
            }
            self.metrics.peer_received_bytes.inc_by((before - unread.len()) as u64);
            socket::read_more(&mut stream, &mut unread, CHUNK_BYTES).await?;
        }
    }
}

/// Live batches are kept for very different times, so none may keep the read buffer alive.
fn unshare(message: &mut Message) {
    message.for_each_batch(|batch| batch.body = Bytes::copy_from_slice(&batch.body));
}
