//! Converts a controller's log: a label and then writes, each in a frame of whole blocks.
//!
//! # Invariant
//!
//! Every entry keeps its position, and is converted without regard to any other. So the controllers'
//! logs still match after each has been converted alone.

use anyhow::{Context, Result};
use ciborium::Value;
use hawser_controller::{ENTRY_SHAPE, SNAPSHOT_SHAPE, Store};
use hawser_format::Shape;
use hawser_storage::Owner;
use hawser_storage::checksum::checksum;
use hawser_storage::fs::{BLOCK_BYTES, FileSystem, MemoryFileSystem, if_found};

use crate::old::schema::unstamped;
use crate::values::{self, field};
use crate::{Outcome, replace};

const LOG: &str = "metadata.log";
/// Holds the log if a crash came while it was being replaced.
const OUTGOING: &str = "metadata.outgoing";
/// They hold only space.
const RESERVES: [&str; 2] = ["metadata.spare", "metadata.ballast"];
/// A checksum of the rest, and the size of the body.
const HEADER_BYTES: usize = 8;

pub fn migrate(fs: &dyn FileSystem, owner: &Owner) -> Result<Outcome> {
    let (outcome, log) = check(fs, owner)?;
    if let Some(log) = log {
        fs.sync_folder()?;
        RESERVES.iter().try_for_each(|name| if_found(fs.remove(name)).map(drop))?;
        replace(fs, LOG, &log)?;
    }
    Ok(outcome)
}

/// Changes nothing. Returns the new log, if the old one is to be replaced.
pub fn check(fs: &dyn FileSystem, owner: &Owner) -> Result<(Outcome, Option<Vec<u8>>)> {
    let names = fs.list()?;
    let Some(name) = [LOG, OUTGOING].into_iter().find(|it| names.iter().any(|name| name == it))
    else {
        return Ok((Outcome::Empty, None));
    };
    let old = fs.read(name)?;
    let (mut rest, mut new) = (&old[..], Vec::new());
    while let Some(body) = intact_body(rest).filter(|body| unstamped(body).is_ok()) {
        let mut value = values::parse(body)?;
        if !new.is_empty() {
            convert_write(&mut value)?;
        }
        let converted = values::encode(&value)?;
        let checked = [&u32::try_from(converted.len())?.to_le_bytes(), &converted[..]].concat();
        new.extend(checksum(&checked).to_le_bytes().into_iter().chain(checked));
        new.resize(new.len().next_multiple_of(BLOCK_BYTES), 0);
        rest = rest
            .get((HEADER_BYTES + body.len()).next_multiple_of(BLOCK_BYTES)..)
            .unwrap_or_default();
    }
    let (is_old, mut warnings) = (!new.is_empty(), Vec::new());
    let has_label = intact_body(&old).is_some();
    if !has_label
        || (0..rest.len()).step_by(BLOCK_BYTES).any(|at| intact_body(&rest[at..]).is_some())
    {
        // The controller will find the same damage, and keep a copy of the file.
        new.extend(rest);
        warnings.push(
            "the metadata log is damaged; what follows the damage is lost, unless other controllers or \
             the brokers' copies have it".into(),
        );
    }
    let trial = MemoryFileSystem::new();
    replace(&trial, LOG, &new)?;
    Store::peek(&trial, owner)?;
    let outcome = if has_label && !is_old {
        Outcome::AlreadyCurrent
    } else {
        Outcome::Converted { warnings }
    };
    Ok((outcome, is_old.then_some(new)))
}

fn convert_write(write: &mut Value) -> Result<()> {
    let snapshot = field(write, 0).context("a write has no snapshot")?;
    convert_item(snapshot, SNAPSHOT_SHAPE)?;
    let entries =
        field(write, 2).and_then(Value::as_array_mut).context("a write has no entries")?;
    entries.iter_mut().try_for_each(|entry| convert_item(entry, ENTRY_SHAPE))
}

fn convert_item(item: &mut Value, shape: Shape) -> Result<()> {
    if let Some(Value::Bytes(data)) = field(item, 1)
        && !data.is_empty()
    {
        *data = values::convert(data, shape)?.into();
    }
    Ok(())
}

fn intact_body(bytes: &[u8]) -> Option<&[u8]> {
    let (sum, checked) = bytes.split_first_chunk()?;
    let checked = checked.get(..4 + u32::from_le_bytes(*checked.first_chunk()?) as usize)?;
    (checksum(checked).to_le_bytes() == *sum).then(|| &checked[4..])
}
