//! Rewrites encoded values of levels 2 and 3 as CBOR trees, guided by the current schemas.
//!
//! No number of a field is ever reused, so a field that a current schema lacks has been removed, and
//! is dropped. What needs more than that is in [`adapt`].

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use ciborium::Value;
use hawser_format::{FeatureLevel, Format, Shape};
use hawser_model::metadata::{Change, Cluster, Position};
use hawser_replication::{Producer, ProducerState};

use crate::old::schema::unstamped;

/// The enums whose removed variants told only what the current release does without.
const DISPENSABLE: [&str; 1] = ["Note"];

pub fn parse(bytes: &[u8]) -> Result<Value> {
    Ok(ciborium::from_reader(unstamped(bytes)?)?)
}

pub fn encode(value: &Value) -> Result<Bytes> {
    let mut bytes = Vec::new();
    ciborium::into_writer(&FeatureLevel::OLDEST.get(), &mut bytes)?;
    ciborium::into_writer(value, &mut bytes)?;
    Ok(bytes.into())
}

/// Gives an old value the current format, which has this shape.
pub fn convert(bytes: &[u8], shape: Shape) -> Result<Bytes> {
    let mut value = parse(bytes)?;
    conform(&mut value, shape)?;
    encode(&value)
}

pub fn field(of: &mut Value, number: u8) -> Option<&mut Value> {
    of.as_map_mut()?.iter_mut().find(|(key, _)| *key == number.into()).map(|(_, value)| value)
}

fn number(value: &Value) -> Option<u64> {
    value.as_integer()?.try_into().ok()
}

fn set(of: &mut Value, key: u8, value: Value) -> Option<()> {
    let fields = of.as_map_mut()?;
    fields.retain(|(other, _)| *other != key.into());
    fields.push((key.into(), value));
    fields.sort_by_key(|(key, _)| number(key));
    Some(())
}

fn list(items: impl IntoIterator<Item = Value>) -> Value {
    Value::Array(items.into_iter().collect())
}

/// A struct whose fields are numbered from 0.
fn fields(values: impl IntoIterator<Item = Value>) -> Value {
    Value::Map((0_u8..).map(Value::from).zip(values).collect())
}

/// False if the value is a variant that has been removed.
fn conform(value: &mut Value, shape: Shape) -> Result<bool> {
    if let Shape::Struct(name, _) = shape {
        adapt(name, value);
    }
    let each = |items: &mut [Value], shapes: &mut dyn Iterator<Item = Shape>| {
        items.iter_mut().zip(shapes).try_for_each(|(item, shape)| conform(item, shape).map(drop))
    };
    match (shape, value) {
        (Shape::Integer { name: "feature level", .. }, value) => {
            *value = FeatureLevel::OLDEST.get().into()
        }
        (Shape::Option(_), Value::Null) => {}
        (Shape::Option(inner) | Shape::Newtype(_, inner), value) => return conform(value, *inner),
        (Shape::List(inner) | Shape::Array(inner, _), Value::Array(items)) => {
            for mut item in std::mem::take(items) {
                items.extend(conform(&mut item, *inner)?.then_some(item));
            }
        }
        (Shape::Tuple(shapes), Value::Array(items)) => each(items, &mut shapes.iter().copied())?,
        (Shape::Fixed(_, parts), Value::Array(items)) => {
            each(items, &mut parts.iter().map(|it| it.1))?
        }
        (Shape::Struct(_, known), Value::Map(found)) => {
            for (key, mut value) in std::mem::take(found) {
                if let Some(field) = known.iter().find(|it| key == it.number.into()) {
                    conform(&mut value, field.shape)?;
                    found.push((key, value));
                }
            }
        }
        (Shape::Enum(name, variants), value) => {
            let (tag, values) = match value {
                Value::Array(items) => {
                    items.split_first_mut().context("a variant has no number")?
                }
                bare => (bare, &mut [][..]),
            };
            match variants.iter().find(|it| *tag == it.number.into()) {
                Some(variant) => each(values, &mut variant.values.iter().copied())?,
                None if DISPENSABLE.contains(&name) => return Ok(false),
                None => bail!("it has a {name} of a kind that this build does not know"),
            }
        }
        _ => {}
    }
    Ok(true)
}

/// Gives a struct of this name what the old one only implied. `None` if there is nothing to add.
fn adapt(name: &str, value: &mut Value) -> Option<()> {
    match name {
        // Level 2 kept no history. After a salvage, any lower replica id may have been skipped.
        "ClusterSnapshot" if number(field(value, 14)?)? == 2 => {
            let resumed = Some(number(field(value, 12)?)? >> 32 << 32).filter(|&it| it > 0)?;
            set(value, 20, fields([list([]), list([list([0.into(), resumed.into()])])]))
        }
        // Each skip followed a forced election, whose passed-over replicas set their records aside.
        "Partition" => {
            let forced = |skip: &mut Value| {
                let (epoch, from) = (field(skip, 0)?.clone(), field(skip, 1)?.clone());
                let committed = from.as_array()?.get(1)?.clone();
                Some(fields([epoch, from, committed, field(skip, 2)?.clone()]))
            };
            let forced = list(field(value, 10)?.as_array_mut()?.iter_mut().filter_map(forced));
            let mut evidence =
                field(value, 9).cloned().unwrap_or(fields([list([]), list([]), list([])]));
            set(&mut evidence, 5, forced)?;
            set(value, 9, evidence)
        }
        _ => None,
    }
}

/// A page of the archive of expired producers. It lists producers, or is a string of their hashes.
pub fn page(old: &Bytes) -> Result<Bytes> {
    if old.is_empty() { Ok(Bytes::new()) } else { convert(old, Vec::<Producer>::SHAPE) }
}

/// The state has a checksum of each index page of its archive, which covers that page's feature level.
pub fn producer_state(parts: &[Bytes], old_pages: &[Bytes], pages: &[Bytes]) -> Result<Vec<Bytes>> {
    let checksum = |page: &Bytes| {
        Value::from(
            page.iter().fold(1, |sum: u32, &it| sum.wrapping_mul(0x0100_0193) ^ u32::from(it)),
        )
    };
    let renew = |pair: &mut Value| {
        let [page, sum] = &mut pair.as_array_mut()?[..] else { return None };
        let page = number(page)? as usize;
        (*sum == checksum(old_pages.get(page)?)).then(|| *sum = checksum(&pages[page]))
    };
    let mut converted = Vec::new();
    for part in parts {
        let mut value = parse(part)?;
        let index = value.as_array_mut().and_then(|it| field(it.first_mut()?, 12));
        let checksums = index.and_then(|it| field(it, 1)?.as_array_mut());
        checksums.into_iter().flatten().for_each(|pair| _ = renew(pair));
        conform(&mut value, ProducerState::PART_SHAPE)?;
        converted.push(encode(&value)?);
    }
    ProducerState::restore(&converted).context("a producer state cannot be converted")?;
    Ok(converted)
}

/// The copy of the metadata that a disk has kept, as far as its pieces follow one another.
pub fn metadata(pieces: &[Bytes]) -> Option<Cluster> {
    fn decode<T: Format>(old: &[u8]) -> Option<T> {
        hawser_format::decode(&convert(old, T::SHAPE).ok()?).ok()
    }
    let mut cluster: Cluster = decode(pieces.first()?)?;
    for delta in &pieces[1..] {
        let delta = decode::<(Position, Vec<Change>)>(delta);
        let Some((_, changes)) = delta.filter(|it| it.0 == cluster.position) else { break };
        for change in changes {
            change.records.iter().for_each(|record| cluster.apply(record));
            cluster.reach(change.position);
        }
    }
    Some(cluster)
}

#[cfg(test)]
mod tests;
