//! Keeps a change that its client may have abandoned from undoing a later one.
//!
//! # Invariant
//!
//! A client's change is served only if none of its *subjects*, such as a topic or a user, has been
//! changed since that client was last known to wait for it. A request counts as a change even if it
//! left everything as it was. So however long a request lies in a socket, a paused broker or a queue,
//! it takes no effect behind one that was made after its client had given up.
//!
//! Nothing here is stored. All subjects count as changed when a controller takes over.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use hawser_model::metadata::{AccessChange, Cluster};
use hawser_model::{FeatureLevel, PartitionId, TopicId};
use hawser_protocol::peer::admin::{Operation, Request};

/// With this many, all subjects count as just changed, and are forgotten.
const MOST_SUBJECTS: usize = 100_000;

pub struct Overtaking {
    /// For each subject, the index in the metadata log of its last change, and a hash of that request.
    changes: BTreeMap<Subject, (u64, u64)>,
    /// Any other subject may have been changed up to this index.
    forgotten: u64,
}

/// A hash. If two subjects share one, a client is asked once more whether it waits.
type Subject = u64;

#[derive(Default)]
struct Subjects {
    changed: Vec<Subject>,
    /// The topics whose partitions are changed. Their names may have meant other topics to the client.
    named: Vec<Subject>,
}

impl Overtaking {
    pub fn after(index: u64) -> Self {
        Self { changes: BTreeMap::new(), forgotten: index }
    }

    /// Notes a request that is about to be served at `index`. Fails with the index of the last change
    /// that has overtaken it.
    pub fn admit(
        &mut self,
        cluster: &Cluster,
        (request, as_of): (&Request, Option<u64>),
        index: u64,
    ) -> Result<(), u64> {
        if request.is_harmless_to_repeat() {
            return Ok(());
        }
        let Subjects { changed, named } = Subjects::of(cluster, request);
        let contents = hash(hawser_format::encode(request, FeatureLevel::NEWEST));
        // The instances of a service often all ask for the same at once. That undoes nothing, except
        // where the effect depends on the moment.
        let may_repeat = !matches!(request, Request::Operate { .. } | Request::Mirror(..));
        let last_change = |subject| match self.changes.get(subject) {
            Some(&(_, last)) if may_repeat && last == contents => 0,
            Some(&(index, _)) => index,
            None => self.forgotten,
        };
        let latest = changed.iter().chain(&named).map(last_change).max().unwrap_or_default();
        if as_of.is_some_and(|it| it < latest) {
            return Err(latest);
        }
        self.changes.extend(changed.into_iter().map(|it| (it, (index, contents))));
        if self.changes.len() > MOST_SUBJECTS {
            *self = Self::after(index);
        }
        Ok(())
    }
}

impl Subjects {
    fn of(cluster: &Cluster, request: &Request) -> Self {
        let named = |name: &str| hash(("topic", name));
        let topic = |id: TopicId| cluster.topic(id).map(|it| named(&it.name));
        let changed = match request {
            Request::CreateTopics { topics, .. } => {
                let new = topics.iter().filter(|it| cluster.topic_named(&it.name).is_none());
                new.map(|it| named(&it.name)).collect()
            }
            Request::DeleteTopics(ids) => ids.iter().copied().filter_map(topic).collect(),
            Request::CreatePartitions { topics, .. } => {
                topics.iter().filter_map(|it| topic(it.topic)).collect()
            }
            Request::AlterTopics { topics, .. } => {
                topics.iter().filter_map(|it| topic(it.topic)).collect()
            }
            Request::AlterSettings { changes, .. } => {
                changes.iter().map(|it| hash(("settings", &it.group))).collect()
            }
            Request::ChangeAccess(lists) => lists.iter().flatten().map(of_access).collect(),
            Request::SetQuotas(lists) => {
                lists.iter().flatten().map(|it| hash(format!("{:?}", it.entity))).collect()
            }
            Request::Operate { operations, .. } => {
                let mut all = Self::default();
                for (subject, partition) in operations.iter().map(of_operation) {
                    all.changed.push(subject);
                    all.named.extend(partition.and_then(|it| topic(it.topic)));
                }
                return all;
            }
            Request::Mirror(name, _) => vec![hash(("mirror", name))],
            _ => vec![hash("cluster")],
        };
        Self { changed, named: Vec::new() }
    }
}

fn of_access(change: &AccessChange) -> Subject {
    match change {
        AccessChange::AddAcl(acl) | AccessChange::RemoveAcl(acl) => hash(format!("{acl:?}")),
        AccessChange::Credential { user, .. } => hash(("user", user)),
    }
}

fn of_operation(operation: &Operation) -> (Subject, Option<PartitionId>) {
    use Operation::*;
    match *operation {
        Reassign { partition, .. }
        | Cancel(partition)
        | MoveToDisk { partition, .. }
        | ElectPreferred(partition)
        | ElectUnclean(partition)
        | ElectSurvivor(partition)
        | DecideTransaction { partition, .. } => (hash(("partition", partition)), Some(partition)),
        _ => (hash("cluster"), None),
    }
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
