//! Finds the changes that may have been abandoned by their clients, and made late.
//!
//! # Invariant
//!
//! A client's change is served only if none of its *subjects*, such as a topic or a user, has been changed by
//! another connection, or by a later request of its own, since that client was last known to wait for it. A
//! request counts as a change even if it left everything as it was. The reply says whether the request is only
//! overtaken, or would undo the other. What follows from that is for the broker to decide.
//!
//! Nothing here is stored. All subjects count as changed when a controller takes over.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use hawser_model::metadata::{AccessChange, Cluster};
use hawser_model::{FeatureLevel, Nonce, PartitionId, TopicId, hash_of};
use hawser_protocol::peer::admin::{ConfigChange, Edit, Operation, Reply, Request};
use hawser_protocol::peer::control::{AsOf, AskId};

use self::Use::*;

/// With this many, all subjects count as just changed, and are forgotten.
const MOST_SUBJECTS: usize = 100_000;

/// A client that is refused repeats its change on another of its connections, which may be as old. After this many
/// copies it is only overtaken, or a large cluster would use its retries up. No stock client leaves as many unanswered.
const MOST_UNDOING_COPIES: u32 = 4;

pub struct Overtaking {
    /// How often each client's request has been found to undo something, since it was last served.
    undoing: BTreeMap<(Option<u64>, u64), u32>,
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
    broker: Nonce,
    client: Option<u64>,
}

/// A hash. If two subjects share one, a client is asked once more whether it waits.
type Subject = u64;

/// A request's subjects, and what it does with each.
#[derive(Default)]
struct Subjects(Vec<(Subject, Use)>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    /// Like the next, but it costs records. So it may not even follow its own client's change.
    Destroys,
    /// It replaces or deletes that, and so would undo another's change.
    Replaces,
    /// It would undo another's change of that, but changes only a part, or something that has come in its place.
    Follows,
    Changes,
    /// Such as the name of a changed partition's topic.
    Names,
}

impl Overtaking {
    pub fn after(index: u64) -> Self {
        Self { undoing: BTreeMap::new(), changes: BTreeMap::new(), forgotten: index }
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
        if self.changes.len() + self.undoing.len() > MOST_SUBJECTS {
            *self = Self::after(index);
        }
        let contents = hash_of(hawser_format::encode(request, FeatureLevel::NEWEST));
        let AsOf { index: since, connection, client, is_doubted } =
            as_of.unwrap_or(AsOf { index: u64::MAX, ..AsOf::default() });
        let Subjects(subjects) = Subjects::of(cluster, request);
        let author = connection.map(|it| hash_of((id.boot, it)));
        let change = Change { index, contents, author, serial: id.serial, broker: id.boot, client };
        // The instances of a service often all ask for the same at once. That undoes nothing, except
        // where the effect depends on the moment.
        let may_repeat = !matches!(request, Request::Operate { .. } | Request::Mirror(..));
        let is_rival = |it: &Change| {
            it.index > since && (author.is_none() || it.author != author || it.serial >= id.serial)
        };
        // Stock clients send many changes to any broker, so those may follow the client's own at another.
        // Before level 6 that cannot be told.
        let is_by_same_client =
            |it: &Change| client.is_none() || it.client == client && it.broker != id.boot;
        let conflicts = subjects.iter().map(|(subject, usage)| match self.changes.get(subject) {
            None => (self.forgotten, false),
            Some(last) if !is_rival(last) || may_repeat && last.contents == contents => (0, false),
            Some(last) => match usage {
                Destroys if author.is_some() => (last.index, true),
                Replaces | Follows => (last.index, !is_by_same_client(last)),
                _ => (last.index, false),
            },
        });
        let (latest, undoes) =
            conflicts.fold((0, false), |all, it| (all.0.max(it.0), all.1 || it.1));
        if latest > since {
            let is_few = |copies: &mut u32| {
                *copies += 1;
                *copies <= MOST_UNDOING_COPIES
            };
            let undoes = (undoes || is_doubted)
                && is_few(self.undoing.entry((client, contents)).or_default());
            return Some(Reply::Overtaken(if undoes { Reply::UNDOES } else { latest }));
        }
        self.undoing.remove(&(client, contents));
        // Each is noted once, or the request would be taken for its own twin.
        let changed = subjects.into_iter().filter(|it| !matches!(it.1, Follows | Names));
        for subject in changed.map(|it| it.0).collect::<BTreeSet<_>>() {
            // One that has passed only as the twin of another's, or of a later one, does not vouch for those behind it.
            let twin =
                self.changes.get(&subject).filter(|it| it.contents == contents && is_rival(it));
            let change = twin.map_or(change, |&it| Change { index, author: None, ..it });
            self.changes.insert(subject, change);
        }
        None
    }
}

impl Subjects {
    fn of(cluster: &Cluster, request: &Request) -> Self {
        let mut all = Self::default();
        let name = |id: TopicId| cluster.topic(id).map(|it| it.name.as_str());
        match request {
            Request::CreateTopics { topics, .. } => {
                let new = topics.iter().filter(|it| cluster.topic_named(&it.name).is_none());
                new.for_each(|it| all.add(Changes, ("topic", it.name.as_str())));
            }
            Request::DeleteTopics(ids) => {
                for name in ids.iter().copied().filter_map(name) {
                    all.add(Changes, ("topic", name));
                    all.add(Destroys, ("deletion", name));
                }
            }
            Request::CreatePartitions { topics, .. } => {
                let names = topics.iter().filter_map(|it| name(it.topic));
                names.for_each(|it| all.add(Changes, ("topic", it)));
            }
            Request::AlterTopics { topics, .. } => {
                for (name, it) in topics.iter().filter_map(|it| Some((name(it.topic)?, it))) {
                    all.add(Changes, ("topic", name));
                    all.add(Follows, ("deletion", name));
                    all.add_configs(hash_of(it.topic), it.replace_all, &it.edits);
                    for key in ConfigChange::OF_RETENTION {
                        let Some(shortens) = it.shortens(cluster, key) else { continue };
                        all.add(
                            if shortens { Destroys } else { Changes },
                            (hash_of(it.topic), key),
                        );
                    }
                }
            }
            Request::AlterSettings { changes, .. } => {
                for it in changes {
                    all.add_configs(hash_of(("settings", &it.group)), it.replace_all, &it.edits);
                }
            }
            Request::ChangeAccess(lists) => {
                for list in lists {
                    for change in list {
                        // Like a topic's deletion, a revocation is refused only if it has been repeated.
                        if let AccessChange::RemoveAcl(_) = change {
                            all.add(Changes, of_access(change));
                            all.add(Replaces, ("revocation", of_access(change)));
                        } else {
                            all.add(Replaces, of_access(change));
                        }
                    }
                    // A filter stands for more ACLs than it has matched, and may have matched none.
                    match list.first() {
                        None | Some(AccessChange::RemoveAcl(_)) => all.add(Changes, "ACLs"),
                        Some(AccessChange::AddAcl(_)) => all.add(Names, "ACLs"),
                        Some(AccessChange::Credential { .. }) => {}
                    }
                }
            }
            Request::SetQuotas(lists) => {
                lists.iter().flatten().for_each(|it| all.add(Replaces, format!("{:?}", it.entity)));
            }
            Request::Operate { operations, .. } => {
                for operation in operations {
                    let partition = partition_of(operation);
                    all.add(Changes, ("partition", partition));
                    let topic = partition.and_then(|it| name(it.topic));
                    topic.into_iter().for_each(|it| all.add(Names, ("topic", it)));
                    if let Operation::Reassign { .. } | Operation::Cancel(_) = operation {
                        all.add(Replaces, ("replicas", partition));
                    }
                }
            }
            Request::Mirror(name, _) => all.add(Changes, ("mirror", name)),
            _ => all.add(Changes, ("partition", None::<PartitionId>)),
        }
        all
    }

    fn add(&mut self, usage: Use, subject: impl Hash) {
        self.0.push((hash_of(subject), usage));
    }

    fn add_configs(&mut self, of: Subject, replaces_all: bool, edits: &[(String, Edit)]) {
        self.add(if replaces_all { Replaces } else { Changes }, (of, "any config"));
        self.add(if replaces_all { Replaces } else { Follows }, (of, "all configs"));
        edits.iter().for_each(|it| self.add(Replaces, (of, &it.0)));
    }
}

fn of_access(change: &AccessChange) -> Subject {
    match change {
        AccessChange::AddAcl(acl) | AccessChange::RemoveAcl(acl) => hash_of(format!("{acl:?}")),
        AccessChange::Credential { user, .. } => hash_of(("user", user)),
    }
}

fn partition_of(operation: &Operation) -> Option<PartitionId> {
    use Operation::*;
    match *operation {
        Reassign { partition, .. }
        | Cancel(partition)
        | MoveToDisk { partition, .. }
        | ElectPreferred(partition)
        | ElectUnclean(partition)
        | ElectUncleanWith { partition, .. }
        | ElectSurvivor(partition)
        | DecideTransaction { partition, .. } => Some(partition),
        _ => None,
    }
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
            let as_of = AsOf { index: 0, connection: Some(1), ..AsOf::default() };
            overtaking.refuse_or_note(&Cluster::default(), (id, &request, Some(as_of)), index)
        };

        assert!(ask(3, 1).is_none());
        assert!(matches!(ask(2, 2), Some(Reply::Overtaken(1))));
        assert!(ask(1, 2).is_none(), "it asks for the same as the latest");
        assert!(matches!(ask(2, 3), Some(Reply::Overtaken(2))));
    }

    #[test]
    fn a_change_that_names_a_subject_twice_is_no_rival_of_the_next_of_its_connection() {
        let mut overtaking = Overtaking::after(0);
        let mut ask = |serial, lists| {
            let id = AskId { boot: Nonce::default(), serial };
            let request = Request::ChangeAccess(vec![Vec::new(); lists]);
            let as_of = AsOf { index: 0, connection: Some(1), ..AsOf::default() };
            overtaking.refuse_or_note(&Cluster::default(), (id, &request, Some(as_of)), serial)
        };

        assert!(ask(1, 2).is_none());
        assert!(ask(2, 1).is_none());
    }

    #[test]
    fn a_grant_is_overtaken_by_a_revocation_that_matched_nothing() {
        let (kind, matching) = (ResourceKind::Topic, Matching::Literal);
        let (permission, operation) = (Permission::Allow, metadata::Operation::Write);
        let grant = AccessChange::AddAcl(Acl {
            pattern: Pattern { kind, matching, name: "scans".into() },
            user: "leaver".into(),
            rule: Rule { permission, operation, host: None, prefix: None },
        });
        let mut overtaking = Overtaking::after(0);
        let mut ask = |serial, list| {
            let (id, request) =
                (AskId { boot: Nonce::default(), serial }, Request::ChangeAccess(vec![list]));
            let as_of = AsOf { index: 0, connection: Some(serial), ..AsOf::default() };
            overtaking.refuse_or_note(&Cluster::default(), (id, &request, Some(as_of)), serial)
        };

        assert!(ask(1, Vec::new()).is_none());
        assert!(matches!(ask(2, vec![grant]), Some(Reply::Overtaken(1))));
    }
}
