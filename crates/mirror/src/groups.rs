//! Which of a group's offsets are copied, and as what.
//!
//! # Invariant
//!
//! No copied offset lies beyond the committed end of the copy, where a consumer would be reset or would skip
//! the records that take those offsets after a forced promotion.

use hawser_model::metadata::Cluster;
use hawser_model::{Map, Offset, PartitionId};

use crate::calls::CopiedOffset;
use crate::survey::{Catalog, GroupOffsets};
use crate::topics::copy_of;

/// `source` must have been listed after the offsets were fetched. Offsets name a topic only by its name, so
/// that shows that they are not those of a successor.
pub fn in_copies(
    cluster: &Cluster,
    mirror: &str,
    source: &Catalog,
    all: GroupOffsets,
) -> Vec<CopiedOffset> {
    let mut offsets = Vec::new();
    for (name, by_index) in all {
        let Some(copy) = source.get(&name).and_then(|it| copy_of(cluster, mirror, &name, it))
        else {
            continue;
        };
        offsets.extend(by_index.into_iter().map(|(index, (offset, metadata))| CopiedOffset {
            partition: PartitionId { topic: copy.id, index },
            offset,
            metadata,
        }));
    }
    offsets
}

/// Leaves out the partitions whose high watermark here is not known.
pub fn clamp(offsets: &mut Vec<CopiedOffset>, ends: &Map<PartitionId, Offset>) {
    offsets.retain_mut(|it| {
        ends.get(&it.partition).map(|end| it.offset = it.offset.min(*end)).is_some()
    });
}

#[cfg(test)]
mod tests {
    use hawser_model::TopicId;

    use super::*;

    #[test]
    fn no_offset_is_copied_beyond_the_end_of_the_copy_or_without_knowing_it() {
        let id = |index| PartitionId { topic: TopicId::new(1), index };
        let at = |(index, offset)| CopiedOffset {
            partition: id(index),
            offset: Offset::new(offset),
            metadata: None,
        };
        let mut offsets = Vec::from([(0, 5), (1, 50), (2, 5)].map(at));

        clamp(&mut offsets, &Map::from_iter([0, 1].map(|index| (id(index), Offset::new(10)))));

        assert_eq!(offsets, [(0, 5), (1, 10)].map(at));
    }
}
