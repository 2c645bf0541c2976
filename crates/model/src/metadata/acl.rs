//! Access control lists, with Kafka's terms and wire codes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;
use std::ops::Bound;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Allows or denies one user one operation on the resources that match a pattern.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Acl {
    pub pattern: Pattern,
    /// The principal's name, without the `User:` prefix. It may be [`Acl::WILDCARD`].
    pub user: String,
    pub rule: Rule,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pattern {
    pub kind: ResourceKind,
    pub matching: Matching,
    /// The resource's name or prefix. In a literal pattern it may be [`Acl::WILDCARD`].
    pub name: String,
}

impl Pattern {
    pub fn covers(&self, name: &str) -> bool {
        match self.matching {
            Matching::Literal => self.name == name || self.name == Acl::WILDCARD,
            Matching::Prefixed => name.starts_with(&self.name),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rule {
    pub permission: Permission,
    pub operation: Operation,
    /// The client address that the rule applies to. `None` matches every address.
    pub host: Option<IpAddr>,
    /// If set, it applies to every address that has the first so many bits of `host`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prefix: Option<u8>,
}

impl Rule {
    pub const RANGES_SINCE: crate::FeatureLevel = crate::FeatureLevel::new(6);

    /// This rule for the `*`, the address or the range such as `10.1.0.0/16` that Kafka calls its host.
    pub fn for_host(self, text: &str) -> Option<Self> {
        let (host, prefix) = match text {
            Acl::WILDCARD => (None, None),
            _ if let Ok(range) = text.parse::<IpNet>() => {
                // A client's IPv4 address is never in this form, so such a denial would stop nobody.
                let is_mapped = range.addr().to_canonical() != range.addr();
                (!is_mapped).then_some((Some(range.addr()), Some(range.prefix_len())))?
            }
            _ => (Some(text.parse::<IpAddr>().ok()?.to_canonical()), None),
        };
        Some(Self { host, prefix, ..self })
    }

    pub fn host_text(&self) -> String {
        match (self.host, self.prefix) {
            (None, _) => Acl::WILDCARD.to_owned(),
            (Some(host), None) => host.to_string(),
            (Some(host), Some(prefix)) => format!("{host}/{prefix}"),
        }
    }

    #[inline]
    pub fn applies_to(&self, client: IpAddr) -> bool {
        self.host.is_none_or(|host| match self.prefix {
            None => host == client,
            Some(prefix) => IpNet::new(host, prefix).is_ok_and(|range| range.contains(&client)),
        })
    }
}

impl Acl {
    /// Stands for every user, or for every resource of a kind.
    pub const WILDCARD: &str = "*";
    /// The name of the one resource of kind [`ResourceKind::Cluster`].
    pub const CLUSTER: &str = "kafka-cluster";
}

impl fmt::Display for Acl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { user, pattern: Pattern { kind, matching, name }, rule } = self;
        let Rule { permission, operation, host, .. } = rule;
        write!(f, "{permission:?} {user:?} {operation:?} on {matching:?} {kind:?} {name:?}")?;
        host.iter().try_for_each(|_| write!(f, " from {}", rule.host_text()))
    }
}

macro_rules! numbered {
    ($($name:ident { $($variant:ident = $code:literal),* })*) => {$(
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum $name {
            $($variant = $code),*
        }

        impl $name {
            pub fn from_wire(code: i8) -> Option<Self> {
                [$(Self::$variant),*].into_iter().find(|known| *known as i8 == code)
            }
        }
    )*};
}

numbered! {
    ResourceKind { Topic = 2, Group = 3, Cluster = 4, TransactionalId = 5 }
    Matching { Literal = 3, Prefixed = 4 }
    Permission { Deny = 2, Allow = 3 }
    Operation {
        All = 2, Read = 3, Write = 4, Create = 5, Delete = 6, Alter = 7, Describe = 8,
        ClusterAction = 9, DescribeConfigs = 10, AlterConfigs = 11, IdempotentWrite = 12
    }
}

/// One user's ACLs, arranged for looking up a resource.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Grants(BTreeMap<(ResourceKind, Matching), RulesByName>);

type RulesByName = BTreeMap<String, BTreeSet<Rule>>;

impl Grants {
    pub(super) fn add(&mut self, Acl { pattern, rule, .. }: &Acl) {
        let names = self.0.entry((pattern.kind, pattern.matching)).or_default();
        names.entry(pattern.name.clone()).or_default().insert(*rule);
    }

    pub(super) fn remove(&mut self, Acl { pattern, rule, .. }: &Acl) {
        let Some(names) = self.0.get_mut(&(pattern.kind, pattern.matching)) else { return };
        if names.get_mut(&pattern.name).is_some_and(|rules| rules.remove(rule) && rules.is_empty())
        {
            names.remove(&pattern.name);
        }
        self.0.retain(|_, names| !names.is_empty());
    }

    pub(super) fn contains(&self, Acl { pattern, rule, .. }: &Acl) -> bool {
        let names = self.0.get(&(pattern.kind, pattern.matching));
        names.and_then(|names| names.get(&pattern.name)).is_some_and(|rules| rules.contains(rule))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The rules of every pattern that matches this resource.
    pub fn rules_for(&self, kind: ResourceKind, name: &str) -> impl Iterator<Item = &Rule> {
        let literal = self.0.get(&(kind, Matching::Literal)).into_iter();
        let literal = literal.flat_map(|names| [names.get(name), names.get(Acl::WILDCARD)]);
        let prefixed = self.0.get(&(kind, Matching::Prefixed)).into_iter();
        literal.flatten().chain(prefixed.flat_map(|names| prefixes_of(name, names))).flatten()
    }

    /// The names and prefixes that have rules.
    pub fn names(&self, kind: ResourceKind) -> impl Iterator<Item = (Matching, &str)> {
        let of_kind = self.0.iter().filter(move |((own, _), _)| *own == kind);
        of_kind
            .flat_map(|(&(_, matching), names)| names.keys().map(move |name| (matching, &**name)))
    }

    pub(super) fn acls(&self, user: &str) -> impl Iterator<Item = Acl> {
        self.0.iter().flat_map(move |(&(kind, matching), names)| {
            let rules =
                names.iter().flat_map(|(name, rules)| rules.iter().map(move |it| (name, it)));
            rules.map(move |(name, &rule)| {
                let pattern = Pattern { kind, matching, name: name.clone() };
                Acl { pattern, user: user.to_owned(), rule }
            })
        })
    }

    /// What [`Self::acls`] gives after `last`, which is one of them.
    pub(super) fn acls_after<'a>(&'a self, last: &'a Acl) -> impl Iterator<Item = Acl> {
        let Acl { pattern: Pattern { kind, matching, name }, user, rule } = last;
        let first = (*kind, *matching);
        self.0.range(first..).flat_map(move |(&(kind, matching), names)| {
            let is_first = (kind, matching) == first;
            let from = if is_first { Bound::Included(name) } else { Bound::Unbounded };
            names.range::<String, _>((from, Bound::Unbounded)).flat_map(move |(own, rules)| {
                let after =
                    if is_first && own == name { Bound::Excluded(rule) } else { Bound::Unbounded };
                rules.range((after, Bound::Unbounded)).map(move |&rule| {
                    let pattern = Pattern { kind, matching, name: own.clone() };
                    Acl { pattern, user: user.clone(), rule }
                })
            })
        })
    }
}

/// The rules of each key that `name` starts with, longest first. It looks at no more keys than the
/// name has bytes, however many there are.
fn prefixes_of<'a>(name: &str, names: &'a RulesByName) -> impl Iterator<Item = &'a BTreeSet<Rule>> {
    let mut limit = Bound::Included(name);
    std::iter::from_fn(move || {
        loop {
            let (key, rules) = names.range::<str, _>((Bound::Unbounded, limit)).next_back()?;
            let shared = key.bytes().zip(name.bytes()).take_while(|(a, b)| a == b).count();
            let shared = &name[..name.floor_char_boundary(shared)];
            if shared.len() == key.len() {
                limit = Bound::Excluded(shared);
                return Some(rules);
            }
            limit = Bound::Included(shared);
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_can_go_on_after_any_acl() {
        use crate::metadata::{Access, AccessChange};
        let mut access = Access::default();
        for bits in 0..32 {
            let bit = |place: usize| bits >> place & 1;
            let pattern = Pattern {
                kind: [ResourceKind::Topic, ResourceKind::Group][bit(0)],
                matching: [Matching::Literal, Matching::Prefixed][bit(1)],
                name: ["scans", "trips"][bit(2)].into(),
            };
            let operation = [Operation::Read, Operation::Write][bit(3)];
            let rule = Rule { permission: Permission::Allow, operation, host: None, prefix: None };
            let user = ["ann", "bob"][bit(4)].into();
            access.apply(&AccessChange::AddAcl(Acl { pattern, user, rule }));
        }
        let all = Vec::from_iter(access.acls());
        for (place, acl) in all.iter().enumerate() {
            assert_eq!(Vec::from_iter(access.acls_after(acl)), all[place + 1..]);
        }
    }

    #[test]
    fn the_prefixes_that_are_found_are_exactly_those_that_a_name_starts_with() {
        let words = ["", "a", "aa", "aab", "ab", "abé", "abè", "abéa", "b", "ba", "é"];
        for subset in 0..1 << words.len() {
            let keys = words.iter().enumerate().filter(|(place, _)| subset >> place & 1 == 1);
            let names: RulesByName = keys.map(|(_, key)| (key.to_string(), [].into())).collect();
            for name in words {
                let expected = names.iter().rev().filter(|(key, _)| name.starts_with(*key));
                let expected = expected.map(|(_, rules)| std::ptr::from_ref(rules));
                assert!(prefixes_of(name, &names).map(std::ptr::from_ref).eq(expected), "{name}");
            }
        }
    }
}
