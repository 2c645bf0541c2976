//! The handshake that begins a link between nodes that share a secret.
//!
//! ```text
//! caller   magic (4), its nonce (32)
//! called   its nonce (32)
//! caller   its proof (32)
//! called   its proof (32)
//! ```
//!
//! The caller proves first, so an attacker who connects gets nothing to guess the secret from. And
//! it learns whether a guess was right only as often as it would for a password.

use std::io;

use hawser_access::{Handshake, NodeSecret, Side};
use hawser_model::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Stream;

pub const MAGIC: [u8; 4] = *b"HWSK";
const ADVICE: &str = "set security.node_secret_file to the same secret on every node";

pub async fn call(stream: &mut impl Stream, secret: &NodeSecret, called: NodeId) -> io::Result<()> {
    let exchange = async {
        let callers_nonce: [u8; 32] = rand::random();
        send(stream, &[&MAGIC[..], &callers_nonce].concat()).await?;
        let handshake = Handshake { called, callers_nonce, called_nonce: receive(stream).await? };
        send(stream, &secret.prove(Side::Caller, &handshake)).await?;
        io::Result::Ok(secret.is_proof(Side::Called, &handshake, &receive(stream).await?))
    };
    match exchange.await {
        Ok(true) => Ok(()),
        Ok(false) => Err(refusal("its proof is wrong")),
        Err(_) => Err(refusal("it would not exchange proofs")),
    }
}

/// `await_turn` is told whether the proof is right, and returns when the caller may learn that.
pub async fn answer(
    stream: &mut impl Stream,
    secret: &NodeSecret,
    own: NodeId,
    await_turn: impl AsyncFnOnce(bool),
) -> io::Result<()> {
    if receive(stream).await? != MAGIC {
        return Err(refusal("it offers no proof"));
    }
    let callers_nonce = receive(stream).await?;
    let handshake = Handshake { called: own, callers_nonce, called_nonce: rand::random() };
    send(stream, &handshake.called_nonce).await?;
    let is_right = secret.is_proof(Side::Caller, &handshake, &receive(stream).await?);
    await_turn(is_right).await;
    if !is_right {
        return Err(refusal("its proof is wrong, or meant for another node"));
    }
    send(stream, &secret.prove(Side::Called, &handshake)).await
}

fn refusal(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{what}; {ADVICE}"))
}

async fn send(stream: &mut impl Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

async fn receive<const N: usize>(stream: &mut impl Stream) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await.map(|_| bytes)
}
