//! Keeps a change that its client may have abandoned from undoing a later one.
//!
//! # Invariant
//!
//! A client's change is served only if none of its *subjects*, such as a topic or a user, has been
//! changed by another connection, or by a later request of its own, since that client was last known to wait for it. A request counts as a change even if it
//! left everything as it was. So however long a request lies in a socket, a paused broker or a queue,
//! it takes no effect behind one that was made after its client had given up.
//!
//! A topic that another connection has deleted and created again is probably not the one that a deletion
//! means. So that is refused once, even if its client seems to wait.
//!
//! Nothing here is stored. All subjects count as changed when a controller takes over.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use hawser_model::metadata::{AccessChange, Cluster};
use hawser_model::{FeatureLevel, PartitionId, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Operation, Rejection, Reply, Request};
use hawser_protocol::peer::control::{AsOf, AskId};

/// With this many, all subjects count as just changed, and are forgotten.
const MOST_SUBJECTS: usize = 100_000;

pub struct Overtaking {
    /// The last change of each subject.
    changes: BTreeMap<Subject, Change>,
    /// Any other subject may have been changed up to this index.
    forgotten: u64,
}

#[derive(Clone, Copy)]
struct Change {
    /// In the metadata log.
    index: u64,
    /// A hash of the request.
    contents: u64,
    /// A hash of the broker's process and the client's connection.
    author: Option<u64>,
    /// Orders one author's changes. A broken link can deliver one that has timed out behind the next.
    serial: u64,
}

/// A hash. If two subjects share one, a client is asked once more whether it waits.
type Subject = u64;

#[derive(Default)]
struct Subjects {
    changed: Vec<Subject>,
    /// What it must not follow a change of either, such as the name of a changed partition's topic.
    named: Vec<Subject>,
}

impl Overtaking {
    pub fn after(index: u64) -> Self {
        Self { changes: BTreeMap::new(), forgotten: index }
    }

    /// Notes a request that is about to be served at `index`, or returns its refusal.
    pub fn refuse_or_note(
        &mut self,
        cluster: &Cluster,
        (id, request, as_of): (AskId, &Request, Option<AsOf>),
        index: u64,
    ) -> Option<Reply> {
        if request.is_harmless_to_repeat() {
            return None;
        }
        if self.changes.len() > MOST_SUBJECTS {
            *self = Self::after(index);
        }
        let Subjects { changed, named } = Subjects::of(cluster, request);
        let contents = hash(hawser_format::encode(request, FeatureLevel::NEWEST));
        let author = as_of.and_then(|it| it.connection).map(|it| hash((id.boot, it)));
        let change = Change { index, contents, author, serial: id.serial };
        // The instances of a service often all ask for the same at once. That undoes nothing, except
        // where the effect depends on the moment.
        let may_repeat = !matches!(request, Request::Operate { .. } | Request::Mirror(..));
        let last_change = |subject| match self.changes.get(subject) {
            Some(last) if may_repeat && last.contents == contents => 0,
            Some(last) if author.is_some() && last.author == author && last.serial < id.serial => 0,
            Some(last) => last.index,
            None => self.forgotten,
        };
        let latest = changed.iter().chain(&named).map(last_change).max().unwrap_or_default();
        let deleted = if let Request::DeleteTopics(_) = request { &changed[..] } else { &[] };
        let deletions = Vec::from_iter(deleted.iter().map(|it| hash(("deletion", it))));
        if let Some(since) = as_of.map(|it| it.index).filter(|&it| it < latest) {
            let mut earlier = deletions.iter().filter_map(|it| self.changes.get(it));
            if let (Request::DeleteTopics(topics), Some(_)) = (request, author)
                && earlier.any(|it| it.index > since && it.author != author)
                && !self.is_repeat(id, change)
            {
                return Some(Reply::Each(vec![Err(replaced()); topics.len()]));
            }
            return Some(Reply::Overtaken(latest));
        }
        for subject in changed.into_iter().chain(deletions) {
            // One that has passed only as the twin of another's, or of a later one, does not vouch for those behind it.
            let is_twin = |it: &Change| {
                it.contents == contents && (it.author != author || it.serial > id.serial)
            };
            let author = author.filter(|_| !self.changes.get(&subject).is_some_and(is_twin));
            self.changes.insert(subject, Change { author, ..change });
        }
        None
    }

    /// Whether its client has sent this change before. The broker's own repeat has the same `id`.
    fn is_repeat(&mut self, id: AskId, change: Change) -> bool {
        let refusal = self.changes.entry(hash(("refusal", change.author, change.contents)));
        refusal.or_insert(change).serial != id.serial
    }
}

/// Most admin clients meet this code by repeating their request.
fn replaced() -> Rejection {
    let why = "a topic of this request has been deleted and created again since this client \
        connected; repeat the request to delete the new one";
    Rejection::new(ErrorCode::NotController, why)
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
            Request::ChangeAccess(lists) => {
                let changed = lists.iter().flatten().map(of_access).collect();
                let mut all = Self { changed, named: Vec::new() };
                // A filter stands for more ACLs than it has matched, and may have matched none.
                for list in lists {
                    match list.first() {
                        None | Some(AccessChange::RemoveAcl(_)) => all.changed.push(hash("ACLs")),
                        Some(AccessChange::AddAcl(_)) => all.named.push(hash("ACLs")),
                        Some(AccessChange::Credential { .. }) => {}
                    }
                }
                return all;
            }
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
        | ElectUncleanWith { partition, .. }
        | ElectSurvivor(partition)
        | DecideTransaction { partition, .. } => (hash(("partition", partition)), Some(partition)),
        _ => (hash("cluster"), None),
    }
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

#[cfg(test)]
mod tests {
    use hawser_model::Nonce;
    use hawser_model::metadata::{self, Acl, Matching, Pattern, Permission, ResourceKind, Rule};

    use super::*;

    #[test]
    fn a_change_that_a_link_has_held_up_is_overtaken_by_the_next_of_its_connection() {
        let mut overtaking = Overtaking::after(0);
        let mut ask = |serial: u64, index| {
            let id = AskId { boot: Nonce::default(), serial };
            let request = Request::ChangeAccess(vec![Vec::new(); 1 + serial as usize % 2]);
            let as_of = AsOf { index: 0, connection: Some(1) };
            overtaking.refuse_or_note(&Cluster::default(), (id, &request, Some(as_of)), index)
        };

        assert!(ask(3, 1).is_none());
        assert!(matches!(ask(2, 2), Some(Reply::Overtaken(1))));
        assert!(ask(1, 2).is_none(), "it asks for the same as the latest");
        assert!(matches!(ask(2, 3), Some(Reply::Overtaken(2))));
    }

    #[test]
    fn a_grant_is_overtaken_by_a_revocation_that_matched_nothing() {
        let (kind, matching) = (ResourceKind::Topic, Matching::Literal);
        let (permission, operation) = (Permission::Allow, metadata::Operation::Write);
        let grant = AccessChange::AddAcl(Acl {
            pattern: Pattern { kind, matching, name: "scans".into() },
            user: "leaver".into(),
            rule: Rule { permission, operation, host: None },
        });
        let mut overtaking = Overtaking::after(0);
        let mut ask = |serial, list| {
            let (id, request) =
                (AskId { boot: Nonce::default(), serial }, Request::ChangeAccess(vec![list]));
            let as_of = AsOf { index: 0, connection: Some(serial) };
            overtaking.refuse_or_note(&Cluster::default(), (id, &request, Some(as_of)), serial)
        };

        assert!(ask(1, Vec::new()).is_none());
        assert!(matches!(ask(2, vec![grant]), Some(Reply::Overtaken(1))));
    }
}
