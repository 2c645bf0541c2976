//! The topics that a reversal has replaced. They keep their records, under another name, until an operator deletes them.
//!
//! # Invariant
//!
//! To a client that knows only the old name, a topic that is set aside has been deleted. No ACL applies to the new name,
//! since the denials that protected the old one do not, and no pattern subscription matches it.

use std::sync::Arc;

use super::{Cluster, Topic};
use crate::{Compaction, TopicId};

impl Cluster {
    pub(super) fn set_aside(&mut self, id: TopicId, name: &str) {
        let topic = self.topics.get_mut(&id).expect("only a known topic is set aside");
        let old = std::mem::replace(&mut Arc::make_mut(topic).name, name.to_owned());
        self.topic_ids.remove(&old);
        self.topic_ids.insert(name.to_owned(), id);
        self.reused_names.deleted(old, self.feature_level);
        self.catalog_version += 1;
        // Each id without a topic counts among the revocations.
        self.last_topic = self.last_topic.next();
    }

    pub fn has_set_aside(&self) -> bool {
        let first = self.topic_ids.range(Topic::SET_ASIDE_PREFIX.to_owned()..).next();
        first.is_some_and(|it| Topic::is_set_aside_name(it.0))
    }

    /// The last topic of this name that was set aside, unless it has been deleted.
    pub fn last_set_aside(&self, name: &str) -> Option<&Topic> {
        let start = Topic::aside_name(name, TopicId::new(u32::MAX));
        let start = start.rsplit_once('.').expect("its id follows a dot").0;
        let similar =
            self.topic_ids.range(start.to_owned()..).take_while(|it| it.0.starts_with(start));
        let own = similar.filter(|(aside, id)| **aside == Topic::aside_name(name, **id));
        self.topic(own.map(|(_, &id)| id).max()?)
    }
}

impl Topic {
    pub const SET_ASIDE_PREFIX: &str = "__replaced.";

    #[inline]
    pub fn is_set_aside_name(name: &str) -> bool {
        name.starts_with(Self::SET_ASIDE_PREFIX)
    }

    pub fn is_set_aside(&self) -> bool {
        Self::is_set_aside_name(&self.name)
    }

    /// One that is set aside keeps even its tombstones.
    pub fn compaction(&self) -> Option<Compaction> {
        self.settings.effective_compaction().filter(|_| !self.is_set_aside())
    }

    /// Whether it is for applications. Clients are told that any other is internal.
    pub fn is_for_applications(&self) -> bool {
        !self.is_internal() && !self.is_set_aside()
    }

    /// Its id keeps it apart from other topics of its name that were set aside.
    pub fn name_once_set_aside(&self) -> String {
        Self::aside_name(&self.name, self.id)
    }

    fn aside_name(name: &str, id: TopicId) -> String {
        let (prefix, suffix) = (Self::SET_ASIDE_PREFIX, format!(".{}", id.get()));
        let kept = name.len().min(Self::LONGEST_NAME - prefix.len() - suffix.len());
        format!("{prefix}{}{suffix}", &name[..kept])
    }

    /// The name that a topic had before it was set aside, as far as its present name has room for that.
    pub fn former_name(name: &str) -> Option<&str> {
        Some(name.strip_prefix(Self::SET_ASIDE_PREFIX)?.rsplit_once('.')?.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metadata::Record;

    #[test]
    fn a_topic_that_is_set_aside_is_compacted_no_more() {
        let (mut cluster, id) = (Cluster::default(), TopicId::new(1));
        let compacted = [("cleanup.policy".to_owned(), "compact".to_owned())].into();
        let settings = crate::TopicSettings::default().overridden(compacted).unwrap().into();
        cluster.apply(&Record::Topic { id, name: "users".into(), settings });
        assert!(cluster.topic(id).unwrap().compaction().is_some());

        cluster.apply(&Record::SetAside {
            id,
            name: cluster.topic(id).unwrap().name_once_set_aside(),
        });

        assert_eq!(cluster.topic(id).unwrap().compaction(), None);
    }

    #[test]
    fn a_topic_that_is_set_aside_frees_its_name_as_a_deletion_does() {
        for name in ["scans".to_owned(), "s".repeat(Topic::LONGEST_NAME)] {
            let (mut cluster, id) = (Cluster::default(), TopicId::new(1));
            let create = |id| Record::Topic { id, name: name.clone(), settings: Box::default() };
            cluster.apply(&create(id));
            let aside = cluster.topic(id).unwrap().name_once_set_aside();

            cluster.apply(&Record::SetAside { id, name: aside.clone() });

            assert_eq!((Topic::check_name(&aside), cluster.revocations()), (Ok(()), 1));
            assert!(cluster.topic_named(&aside).is_some_and(Topic::is_set_aside));
            assert!(cluster.topic_named(&name).is_none() && !cluster.was_deleted(id));
            assert_eq!(cluster.last_set_aside(&name).map(|it| it.id), Some(id));
            assert!(cluster.last_set_aside("scan").is_none());
            assert!(name.starts_with(Topic::former_name(&aside).unwrap()));
            cluster.apply(&create(cluster.next_topic()));
            assert!(cluster.topic_named(&name).unwrap().recreation.is_some());
        }
    }
}
