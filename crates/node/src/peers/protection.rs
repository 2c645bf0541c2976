//! Protects a new link with TLS and the node secret, as far as they are configured.
//!
//! # Invariant
//!
//! A link does without one of them only if this node's own configuration calls that one optional.
//! Nothing that the other end sends can make it so.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use hawser_model::NodeId;
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

use super::greeting::put_back;
use super::{Peers, Stream, proof};
use crate::tls;

const TLS_ADVICE: &str = "its TLS handshake failed; set tls.peer_ca alike on every node";
const PROOF_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Protection {
    pub tls: bool,
    pub secret: bool,
}

impl Peers {
    /// What a caller tries in turn, the strongest first.
    pub(super) fn protections(&self) -> Vec<Protection> {
        let (has_tls, has_secret) = (self.tls.is_some(), self.secret.is_some());
        let all = [(true, true), (true, false), (false, true), (false, false)].into_iter();
        let allowed = all.filter(|&(tls, secret)| {
            (tls == has_tls || !tls && self.optional.tls)
                && (secret == has_secret || !secret && self.optional.secret)
        });
        allowed.map(|(tls, secret)| Protection { tls, secret }).collect()
    }

    pub(super) async fn protect_call(
        &self,
        socket: Box<dyn Stream>,
        (to, host): (NodeId, &str),
        wanted: Protection,
    ) -> io::Result<Box<dyn Stream>> {
        let mut stream: Box<dyn Stream> = match self.tls.as_ref().filter(|_| wanted.tls) {
            Some(tls) => Box::new(tls.connect_to_peer(host, socket).await?),
            None => socket,
        };
        if let Some(secret) = self.secret.as_ref().filter(|_| wanted.secret) {
            timeout(PROOF_TIMEOUT, proof::call(&mut stream, secret, to)).await??;
        }
        Ok(stream)
    }

    /// Also returns the caller's certificate.
    pub(super) async fn protect_answer(
        &self,
        mut socket: Box<dyn Stream>,
        from: IpAddr,
    ) -> Result<(Option<Vec<u8>>, Box<dyn Stream>)> {
        let mut lacks_tls = false;
        if self.optional.tls {
            let first = socket.read_u8().await?;
            (lacks_tls, socket) = (first != tls::HANDSHAKE_BYTE, put_back(&[first], socket));
        }
        let (certificate, mut stream): (_, Box<dyn Stream>) = match &self.tls {
            Some(tls) if !lacks_tls => {
                let stream = tls.accept_peer(socket).await.context(TLS_ADVICE)?;
                (tls::certificate_of(&stream), Box::new(stream))
            }
            _ => (None, socket),
        };
        let mut secret = self.secret.as_ref();
        if self.optional.secret {
            let start = stream.read_u32().await?.to_be_bytes();
            secret = secret.filter(|_| start == proof::MAGIC);
            stream = put_back(&start, stream);
        }
        if let Some(secret) = secret {
            // Each address counts as a user of its own. In one queue for all, strangers could delay every link.
            let name = from.to_string();
            let await_turn = |is_right| self.guesses.await_turn(from, &name, is_right);
            proof::answer(&mut stream, secret, self.id, await_turn).await?;
        }
        Ok((certificate, stream))
    }
}
