//! Decides which process speaks for a node id, when two claim it.
//!
//! # Invariant
//!
//! Only one process of each node is heard at a time. Another takes its place only after a probe of
//! the node's known address has failed to find the first. So a second process can neither speak
//! for a live node nor draw its messages away, and one that has really restarted at the same
//! address is let in after one round trip, because it answers the probe itself.
//!
//! The safety of records does not depend on this: broker epochs and Raft keep two processes with
//! one id from harming data.

use std::io;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use hawser_model::metadata::Address;
use hawser_model::{FeatureLevel, NodeId};
use hawser_protocol::peer::{Channel, Hello};
use tokio::time::{sleep, timeout};

use super::greeting::{read_hello, say};
use super::{Peers, Stream};

/// A process that answers no probe for this long is taken for dead. By default the controller has
/// fenced it by then.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_RETRY: Duration = Duration::from_millis(50);

impl Peers {
    /// Whether the sender of `hello` is the process that speaks for its node.
    pub(super) fn is_heard(&self, hello: &Hello) -> bool {
        self.known.lock().get(&hello.node).is_some_and(|peer| peer.boot == Some(hello.boot))
    }

    /// Makes the sender of `hello` the process that speaks for its node, unless another still does.
    pub(super) async fn admit(
        &self,
        hello: &Hello,
        level: FeatureLevel,
        stream: &mut impl Stream,
    ) -> Result<()> {
        let &Hello { node, boot, ref address, .. } = hello;
        if self.is_heard(hello) {
            return Ok(());
        }
        let probed = self.address_of(node);
        let found = match &probed {
            Some(address) => self.find_process(node, address).await,
            None => None,
        };
        if let Some(holder) = found.filter(|holder| holder.boot != boot) {
            // The newcomer is told to exit only if our address for the node is authoritative: from
            // the configuration for a controller, or from the active controller's own metadata. Any
            // other address may be out of date, or be that of the second process.
            let is_claimed = self.known.lock().get(&node).is_some_and(|it| it.is_address_claimed);
            let is_certain = self.is_controller(node) || self.is_active_controller() && !is_claimed;
            if is_certain && self.address_of(node) == probed {
                drop(timeout(PROBE_TIMEOUT, say_last(stream, &holder, level)).await);
            }
            bail!("node {node} is running at {}, and a second process has its id", holder.address);
        }
        let current = self.address_of(node);
        ensure!(current == probed || current.as_ref() == Some(address), "node {node} has moved");
        if !self.is_controller(node) {
            self.set_address(node, address, true);
        }
        self.known.lock().entry(node).and_modify(|peer| peer.boot = Some(boot));
        Ok(())
    }

    pub(super) async fn answer_probe(
        &self,
        probe: &Hello,
        level: FeatureLevel,
        stream: &mut impl Stream,
    ) {
        drop(say_last(stream, &self.hello(probe.node, probe.channel), level).await);
    }

    /// Returns, with the reason, once it turns out that another process has this node's id.
    pub async fn until_refused(&self) -> String {
        let mut refusal = self.refusal.subscribe();
        let reason = refusal.wait_for(Option::is_some).await.expect("we hold the sender");
        reason.clone().unwrap_or_default()
    }

    fn is_active_controller(&self) -> bool {
        self.metrics.active_controller.get() > 0
    }

    /// Probes `address` for a running process of this node. Only a refused connection proves at
    /// once that there is none. Other errors may be temporary or local, so they are retried until
    /// [`PROBE_TIMEOUT`].
    async fn find_process(&self, node: NodeId, address: &Address) -> Option<Hello> {
        let is_refusal = |error: &io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
        let search = async {
            loop {
                match self.probe(node, address).await {
                    Ok(hello) => return Some(hello),
                    Err(error) if error.downcast_ref().is_some_and(is_refusal) => return None,
                    Err(_) => sleep(PROBE_RETRY).await,
                }
            }
        };
        timeout(PROBE_TIMEOUT, search).await.ok().flatten()
    }

    async fn probe(&self, node: NodeId, address: &Address) -> Result<Hello> {
        let (mut stream, level) = self.dial(node, address, PROBE_TIMEOUT).await?;
        let probe = Hello { is_probe: true, ..self.hello(node, Channel::Control) };
        say(&mut stream, &probe, level).await?;
        read_hello(&mut stream, &mut BytesMut::new()).await.context("no answer")
    }
}

/// Sends a final [`Hello`] and waits for the other end to close, since closing with bytes unread
/// could reset the connection and discard that message.
async fn say_last(stream: &mut impl Stream, hello: &Hello, level: FeatureLevel) -> io::Result<u64> {
    say(stream, hello, level).await?;
    tokio::io::copy(stream, &mut tokio::io::sink()).await
}
