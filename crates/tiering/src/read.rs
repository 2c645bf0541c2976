//! Reads batches at an offset.
//!
//! # Invariant
//!
//! A read waits for one block only, and adds those after it that are in memory already. An offset
//! that no object covers is a failure, and never an empty answer that would skip records.

use std::ops::Range;
use std::rc::Rc;

use hawser_model::Offset;
use hawser_model::metadata::ManifestName;
use hawser_protocol::peer::backfill::Chunk;

use crate::cache::Key;
use crate::command::{Failure, Reply};
use crate::objects::Objects;
use crate::read_ahead::ReadAhead;

pub async fn read(
    objects: &Rc<Objects>,
    read_ahead: &ReadAhead,
    manifest: ManifestName,
    range: Range<Offset>,
    max_bytes: usize,
) -> Result<Reply, Failure> {
    assert!(!range.is_empty());
    let name = objects.at(manifest, range.start).await?.name(manifest);
    let head = objects.head(name).await?;
    let blocks = &head.blocks[head.blocks_in(&range)];
    let mut first = Some(objects.block(name, &blocks[0]).await?);

    let (mut batches, mut bytes, mut end) = (Vec::new(), 0, range.start);
    'blocks: for block in blocks {
        let loaded = first.take().or_else(|| objects.cache.loaded(Key::Block(name, block.end)));
        let Some(all) = loaded else { break };
        for batch in &all[all.partition_point(|it| it.header.end() <= range.start)..] {
            if batch.header.base >= range.end || bytes > 0 && bytes + batch.size() > max_bytes {
                end = batch.header.base;
                break 'blocks;
            }
            bytes += batch.size();
            batches.push(batch.clone());
        }
        end = block.end;
    }
    let start = batches.first().map_or(range.start, |it| it.header.base.min(range.start));
    let end = end.min(batches.last().map_or(range.end, |it| it.header.end().max(range.end)));

    read_ahead.follow(objects, manifest, range.start, end..range.end, bytes);
    let aborted = head.aborted.iter().filter(|it| it.first < end && it.marker >= start);
    let chunk = Chunk { range: start..end, batches };
    Ok(Reply::Read { chunk, aborted: aborted.copied().collect() })
}
