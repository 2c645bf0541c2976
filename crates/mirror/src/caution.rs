//! What a copy takes from a source that may have been restored from a backup.
//!
//! # Invariant
//!
//! Either side may have the later word. So the copy allows nothing that either forbids, and removes no record that
//! either keeps.

use std::collections::BTreeMap;

use hawser_model::metadata::{Cluster, Permission, Permits};
use hawser_model::{TopicSetting, TopicSettings};

use crate::topics::defaults_of;

const REMOVING: [&str; 6] = [
    "cleanup.policy",
    "delete.retention.ms",
    "max.compaction.lag.ms",
    "min.compaction.lag.ms",
    "retention.bytes",
    "retention.ms",
];

/// Takes those that were `copied`, and those that the source has now.
pub fn permits(copied: &Permits, mut seen: Permits) -> Permits {
    seen.acls.retain(|it| it.rule.permission == Permission::Deny || copied.acls.contains(it));
    seen.acls
        .extend(copied.acls.iter().filter(|it| it.rule.permission == Permission::Deny).cloned());
    Permits { quotas: copied.quotas.clone(), ..seen }
}

/// `None` if the source's configs keep all that the copy keeps now.
pub fn configs(
    cluster: &Cluster,
    copy: &TopicSettings,
    source: &BTreeMap<String, String>,
) -> Option<BTreeMap<String, String>> {
    let mut wanted = defaults_of(cluster).overridden(source.clone()).ok()?;
    // Else each value would be shown as it was set.
    wanted.overrides.clear();
    let mut safe = wanted.clone();
    if wanted.cleanup.compact && copy.cleanup.compact {
        let (new, old) = (&mut safe.compaction, copy.compaction);
        new.min_age = new.min_age.max(old.min_age);
        new.max_age = new.max_age.max(new.min_age);
        new.tombstone_age = new.tombstone_age.max(old.tombstone_age);
    } else if wanted.cleanup.compact {
        (safe.cleanup, safe.retention) = (copy.cleanup, wanted.effective_retention());
    }
    if safe.cleanup.delete {
        let (new, old) = (&mut safe.retention, copy.effective_retention());
        new.age = new.age.zip(old.age).map(|(new, old)| new.max(old));
        new.bytes = new.bytes.zip(old.bytes).map(|(new, old)| new.max(old));
    }
    let settings = REMOVING.into_iter().filter_map(|name| Some((name, TopicSetting::named(name)?)));
    let changed = settings.filter(|(_, it)| it.value_in(&safe) != it.value_in(&wanted));
    let mut configs = source.clone();
    configs.extend(changed.map(|(name, it)| (name.to_owned(), it.value_in(&safe))));
    (configs != *source).then_some(configs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_keeps_whatever_its_old_or_its_new_configs_keep() {
        let parse = |text: &str| {
            let pairs = text.split(' ').filter_map(|it| it.split_once('='));
            BTreeMap::from_iter(pairs.map(|(name, value)| (name.to_owned(), value.to_owned())))
        };
        let keeps_all = Some("cleanup.policy=delete retention.ms=-1");
        for (old, new, expected) in [
            ("retention.ms=5", "retention.ms=9", None),
            (
                "retention.ms=5",
                "retention.ms=9 retention.bytes=1",
                Some("retention.ms=9 retention.bytes=-1"),
            ),
            ("cleanup.policy=compact", "cleanup.policy=delete", keeps_all),
            ("cleanup.policy=delete", "cleanup.policy=compact", keeps_all),
            ("cleanup.policy=compact,delete", "cleanup.policy=compact", None),
            (
                "cleanup.policy=compact min.compaction.lag.ms=9 delete.retention.ms=9",
                "cleanup.policy=compact delete.retention.ms=5",
                Some("cleanup.policy=compact min.compaction.lag.ms=9 delete.retention.ms=9"),
            ),
        ] {
            let copy = TopicSettings::default().overridden(parse(old)).unwrap();
            assert_eq!(
                configs(&Cluster::default(), &copy, &parse(new)),
                expected.map(parse),
                "{new}"
            );
        }
    }
}
