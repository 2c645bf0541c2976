//! Which of a group's offsets and configs are copied, and as what.
//!
//! # Invariant
//!
//! No copied offset lies beyond the committed end of the copy, where a consumer would be reset or would skip
//! the records that take those offsets after a forced promotion.

use std::collections::BTreeSet;

use hawser_model::dynamic::{DynamicSetting, Values};
use hawser_model::metadata::Cluster;
use hawser_model::share::{COPY_DEAD_LETTERS, DEAD_LETTER_TOPIC, ShareSettings};
use hawser_model::{Map, Offset, PartitionId};
use hawser_protocol::peer::admin::Edit;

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

/// Whether the source has deleted an offset that was copied, or a share group's start. A group of the other kind that
/// has taken the name is no successor. A start that is `untold` is unknown, and not deleted.
pub fn is_gone(
    (topic, index): (&str, u32),
    was_shared: bool,
    source: &GroupOffsets,
    untold: Option<&BTreeSet<(String, u32)>>,
) -> bool {
    match source.get(topic).and_then(|it| it.get(&index)) {
        Some((_, metadata)) => metadata.is_none() != was_shared,
        None => !was_shared || untold.is_none_or(|it| !it.contains(&(topic.to_owned(), index))),
    }
}

/// Leaves out the partitions whose high watermark here is not known.
pub fn clamp(offsets: &mut Vec<CopiedOffset>, ends: &Map<PartitionId, Offset>) {
    offsets.retain_mut(|it| {
        ends.get(&it.partition).map(|end| it.offset = it.offset.min(*end)).is_some()
    });
}

/// What gives a share group the configs that are set at its `source`. One that this cluster would refuse is left as it
/// is `here`, so the promotion finds that it differs.
pub fn config_edits(
    settings: &ShareSettings,
    source: &Values,
    here: &Values,
) -> Vec<(String, Edit)> {
    let parsed = Values::from_iter(source.iter().filter_map(|(name, value)| {
        Some((name.clone(), DynamicSetting::named(true, name).ok()?.parse(name, value).ok()?))
    }));
    let edit = |name: &str| {
        // An operator may have set these for a member that is about to join, and letters would go with them.
        if matches!(name, DEAD_LETTER_TOPIC | COPY_DEAD_LETTERS) && here.contains_key(name) {
            return None;
        } else if !source.contains_key(name) {
            return here.contains_key(name).then_some(Edit::Delete);
        }
        let value = parsed.get(name).filter(|_| settings.check(name, &parsed).is_ok())?;
        (here.get(name) != Some(value)).then(|| Edit::Set(value.clone()))
    };
    let names = settings.config(here).values().map(|it| it.0).into_iter();
    names.filter_map(|name| Some((name.to_owned(), edit(name)?))).collect()
}

#[cfg(test)]
mod tests {
    use hawser_model::TopicId;

    use super::*;

    #[test]
    fn a_share_group_gets_those_of_its_sources_configs_that_this_cluster_would_take() {
        use hawser_model::share::*;
        let values = |pairs: &[(&str, &str)]| {
            Values::from_iter(pairs.iter().map(|it| (it.0.to_owned(), it.1.to_owned())))
        };
        let source = values(&[
            (RESET, "earliest"),
            (RENEW, "FALSE"),
            (LOCK_DURATION, "1000"),
            (DELIVERY_LIMIT, "many"),
            ("share.of.a.later.release", "1"),
        ]);
        let here = values(&[
            (RENEW, "false"),
            (LOCK_DURATION, "15000"),
            (ISOLATION_LEVEL, "read_committed"),
            (hawser_model::dynamic::SESSION_TIMEOUT, "50000"),
        ]);

        let edits = config_edits(&ShareSettings::default(), &source, &here);

        let set = (RESET.to_owned(), Edit::Set("earliest".into()));
        assert_eq!(edits, [set, (ISOLATION_LEVEL.to_owned(), Edit::Delete)]);
    }

    #[test]
    fn a_mirror_gives_a_group_dead_letters_and_never_takes_them_away() {
        let letters = |topic: &str, copies: &str| {
            let pairs = [(DEAD_LETTER_TOPIC, topic), (COPY_DEAD_LETTERS, copies)];
            Values::from(pairs.map(|it| (it.0.to_owned(), it.1.to_owned())))
        };
        let edits = |source, here| config_edits(&ShareSettings::default(), &source, &here).len();
        assert_eq!(edits(letters("dlq.jobs", "true"), Values::new()), 2);
        assert_eq!(edits(Values::new(), letters("dlq.jobs", "true")), 0);
        assert_eq!(edits(letters("dlq.other", "false"), letters("dlq.jobs", "true")), 0);
    }

    #[test]
    fn a_start_that_the_source_cannot_tell_stays_and_one_of_another_kind_of_group_goes() {
        let with = |metadata| {
            GroupOffsets::from([("jobs".into(), [(0, (Offset::ZERO, metadata))].into())])
        };
        let (starts, offsets, none) = (with(None), with(Some(String::new())), GroupOffsets::new());
        let untold = BTreeSet::from([("jobs".to_owned(), 0)]);
        for (was_shared, source, untold, expected) in [
            (true, &none, Some(&untold), false),
            (true, &none, None, true),
            (true, &starts, None, false),
            (true, &offsets, None, true),
            (false, &starts, None, true),
            (false, &none, Some(&untold), true),
            (false, &offsets, None, false),
        ] {
            assert_eq!(is_gone(("jobs", 0), was_shared, source, untold), expected, "{source:?}");
        }
    }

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
