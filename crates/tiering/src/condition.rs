//! Judges an object by what the store answers, for reads, uploads, `hawser verify` and restores alike.
//!
//! | it is | if | and then |
//! |---|---|---|
//! | intact | every block and either copy of its head pass their checksums | it is used |
//! | unfinished | only a staged file exists, since the spare head is put last | no listing names it |
//! | damaged or absent | the store says so twice | [`Failure::Corrupt`] |
//! | unknown | the store fails, as it must if it cannot tell | [`Failure::Unavailable`] |
//!
//! # Invariant
//!
//! Nothing is passed over, given up or called lost because it is unknown.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use hawser_model::metadata::ManifestName;
use hawser_protocol::batch::Batch;

use crate::command::Failure;
use crate::keys::{object_key, spare_key};
use crate::object::{Block, Head};
use crate::port::Port;
use crate::store::{Request, Response, StoreError};

pub const MISSING: &str = "is missing";

pub enum Condition {
    Intact,
    /// One copy of its head is damaged or absent, which costs no record.
    Impaired(String),
    Lost(String),
}

/// `None` if it is damaged or absent.
pub fn unless_lost<T>(outcome: Result<T, Failure>) -> Result<Option<T>, Failure> {
    damage_in(outcome).map(Result::ok)
}

/// Tells damage and absence, with their description, from what is unknown.
pub fn damage_in<T>(outcome: Result<T, Failure>) -> Result<Result<T, String>, Failure> {
    match outcome {
        Err(it @ (Failure::Corrupt(_) | Failure::NoManifest)) => Ok(Err(it.to_string())),
        outcome => outcome.map(Ok),
    }
}

/// Damage is believed only if it is found again, since it may have happened on the way.
async fn twice<T>(read: impl AsyncFn() -> Result<T, Failure>) -> Result<T, Failure> {
    match read().await {
        Err(Failure::Corrupt(_)) => read().await,
        outcome => outcome,
    }
}

pub async fn fetch_key(port: &Port, key: String, range: Range<u64>) -> Result<Bytes, Failure> {
    let size = range.end - range.start;
    match port.call(Request::Get { key: key.clone(), range }).await {
        Ok(Response::Bytes(bytes)) if bytes.len() as u64 == size => Ok(bytes),
        Ok(_) => Err(Failure::about(&key, "is cut short")),
        Err(StoreError::NotFound) => Err(Failure::about(&key, MISSING)),
        Err(error) => Err(error.into()),
    }
}

pub async fn fetch_block(
    port: &Port,
    name: ManifestName,
    it: &Block,
) -> Result<Vec<Batch>, Failure> {
    twice(async || it.decode(name, &fetch_key(port, object_key(name), it.extent(name)).await?))
        .await
}

/// A head leads to other objects, so the loss of its object must not take it too.
pub async fn fetch_head(port: Rc<Port>, name: ManifestName) -> Result<Head, Failure> {
    match fetch_head_at(&port, name, object_key(name)).await {
        Err(damage @ Failure::Corrupt(_)) => {
            unless_lost(fetch_head_at(&port, name, spare_key(name)).await)?.ok_or(damage)
        }
        outcome => outcome,
    }
}

async fn fetch_head_at(port: &Port, name: ManifestName, key: String) -> Result<Head, Failure> {
    twice(async || {
        let bytes = fetch_key(port, key.clone(), 0..name.head_bytes.into()).await?;
        Head::decode(name, &bytes).map_err(|what| Failure::about(&key, what))
    })
    .await
}

/// Whether its upload had been read back, which the spare head waits for.
pub async fn was_finished(port: &Port, name: ManifestName) -> Result<bool, Failure> {
    Ok(unless_lost(fetch_head_at(port, name, spare_key(name)).await)?.is_some())
}

/// Reads all of an object from the store itself, whatever the cache has.
pub async fn examine(port: &Port, name: ManifestName) -> Result<Condition, Failure> {
    let head_at = async |key| damage_in(fetch_head_at(port, name, key).await);
    let (head, flaw) = match (head_at(object_key(name)).await?, head_at(spare_key(name)).await?) {
        (Err(why), Err(_)) => return Ok(Condition::Lost(why)),
        (Ok(head), other) | (other, Ok(head)) => (head, other.err()),
    };
    let check = async |block| fetch_block(port, name, block).await.map(drop);
    Ok(match damage_in(futures::future::try_join_all(head.blocks.iter().map(check)).await)? {
        Ok(_) => flaw.map_or(Condition::Intact, Condition::Impaired),
        Err(why) => Condition::Lost(why),
    })
}
