//! Authorization: which operations the ACLs allow one user at one IP address.
//!
//! # Invariant
//!
//! Unless the user is a super user, an operation is allowed only if some ACL allows it and none
//! denies it.

use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;

use hawser_model::metadata::{
    Access, Acl, Grants, Matching, Operation, Permission, ResourceKind, Topic,
};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::Rejection;

use crate::{User, audit, subject};

/// A user's rights under the ACLs as they were when this value was made. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Rights(Option<Arc<Limits>>);

#[derive(Debug)]
struct Limits {
    user: Arc<str>,
    host: IpAddr,
    /// The ACLs that name this user, in either spelling, and those that name the wildcard user.
    grants: [Option<Arc<Grants>>; 3],
}

#[derive(Clone, Copy, Debug)]
pub enum Resource<'a> {
    Cluster,
    Topic(&'a str),
    Group(&'a str),
    TransactionalId(&'a str),
}

impl Rights {
    pub const UNLIMITED: Self = Self(None);

    /// `None` if the user's login has been revoked, so that it may make no request at all.
    pub fn of(user: &User, host: IpAddr, access: &Access) -> Option<Self> {
        (!user.is_revoked(access)).then(|| match user.is_unlimited(access) {
            true => Self::UNLIMITED,
            false => Self::granted(&user.name, host, access),
        })
    }

    /// The rights that the ACLs alone give, even if the user is a super user.
    pub fn granted(user: &Arc<str>, host: IpAddr, access: &Access) -> Self {
        let former = subject::former_spelling(user);
        let names = [Some(&**user), former.as_deref(), Some(Acl::WILDCARD)];
        let grants = names.map(|name| access.grants(name?).cloned());
        Self(Some(Arc::new(Limits { user: Arc::clone(user), host, grants })))
    }

    #[inline]
    pub fn are_unlimited(&self) -> bool {
        self.0.is_none()
    }

    /// The user and address that these rights belong to. `None` if they are unlimited.
    pub fn user_and_host(&self) -> Option<(&Arc<str>, IpAddr)> {
        self.0.as_ref().map(|limits| (&limits.user, limits.host))
    }

    #[inline]
    pub fn allows(&self, operation: Operation, resource: Resource) -> bool {
        self.0.as_ref().is_none_or(|limits| limits.allows(operation, resource))
    }

    /// If the operation is denied, logs that, and fails with Kafka's error code for this kind of resource.
    #[inline]
    pub fn check(&self, operation: Operation, resource: Resource) -> Result<(), ErrorCode> {
        if self.allows(operation, resource) {
            return Ok(());
        }
        Err(self.deny(operation, resource))
    }

    #[cold]
    fn deny(&self, operation: Operation, resource: Resource) -> ErrorCode {
        let (user, host) = self.user_and_host().expect("only limited rights refuse");
        audit::log_denial(
            user,
            host,
            fmt::from_fn(|f| f.write_str(&self.explain(operation, resource))),
        );
        resource.refusal()
    }

    /// Like [`Self::check`], for responses that have a field for an error message. The message
    /// names the resource only to a user who may describe it, since the request may have given only
    /// its id.
    pub fn demand(&self, operation: Operation, resource: Resource) -> Result<(), Rejection> {
        let rejection = |code| {
            let message = match self.allows(Operation::Describe, resource) {
                true => self.explain(operation, resource),
                false => self.explain(operation, resource.without_name()),
            };
            Rejection::new(code, message)
        };
        self.check(operation, resource).map_err(rejection)
    }

    /// Creating and deleting topics may also be allowed for the cluster as a whole.
    pub fn demand_of_topic_or_cluster(
        &self,
        operation: Operation,
        topic: &str,
    ) -> Result<(), Rejection> {
        if !Topic::is_set_aside_name(topic) && self.allows(operation, Resource::Cluster) {
            return Ok(());
        }
        self.demand(operation, Resource::Topic(topic))
    }

    /// Whether there is any topic name, existing or not, that the user may write to.
    pub fn may_write_somewhere(&self) -> bool {
        let Some(limits) = &self.0 else { return true };
        let grants = limits.grants.iter().flatten();
        grants.flat_map(|grants| grants.names(ResourceKind::Topic)).any(|(matching, name)| {
            // No topic name contains a space, so a prefix plus a space stands for all the names
            // under that prefix that have no rule of their own.
            let tail = if matching == Matching::Prefixed { " " } else { "" };
            limits.allows(Operation::Write, Resource::Topic(&format!("{name}{tail}")))
        })
    }

    /// Kafka's `authorized_operations` field: a bit for each allowed operation, or `i32::MIN` if
    /// the client did not ask for the field.
    pub fn operations(&self, is_wanted: bool, resource: Resource) -> i32 {
        if !is_wanted {
            return i32::MIN;
        }
        let allowed = resource.operations().iter().filter(|&&it| self.allows(it, resource));
        allowed.map(|&operation| 1 << operation as i32).sum()
    }

    fn explain(&self, operation: Operation, resource: impl fmt::Display) -> String {
        let (user, host) = self.user_and_host().expect("only limited rights refuse");
        audit::lack(user, host, operation, resource).to_string()
    }
}

impl Limits {
    fn allows(&self, operation: Operation, resource: Resource) -> bool {
        // The denials that protected such a topic name it no more.
        if matches!(resource, Resource::Topic(name) if Topic::is_set_aside_name(name)) {
            return false;
        }
        let (kind, name) = resource.key();
        let rules = self.grants.iter().flatten().flat_map(|grants| grants.rules_for(kind, name));
        let mut is_allowed = false;
        for rule in rules.filter(|rule| rule.applies_to(self.host)) {
            let names_it = rule.operation == operation || rule.operation == Operation::All;
            match rule.permission {
                Permission::Deny if names_it => return false,
                Permission::Deny => {}
                Permission::Allow => is_allowed |= names_it || implies(rule.operation, operation),
            }
        }
        is_allowed
    }
}

/// As in Kafka, the right to use or change a resource implies the right to describe it.
fn implies(allowed: Operation, asked: Operation) -> bool {
    use Operation::*;
    matches!(
        (allowed, asked),
        (Read | Write | Delete | Alter, Describe) | (AlterConfigs, DescribeConfigs)
    )
}

impl<'a> Resource<'a> {
    fn key(self) -> (ResourceKind, &'a str) {
        match self {
            Self::Cluster => (ResourceKind::Cluster, Acl::CLUSTER),
            Self::Topic(name) => (ResourceKind::Topic, name),
            Self::Group(name) => (ResourceKind::Group, name),
            Self::TransactionalId(name) => (ResourceKind::TransactionalId, name),
        }
    }

    fn without_name(self) -> &'static str {
        match self {
            Self::Cluster => "the cluster",
            Self::Topic(_) => "that topic",
            Self::Group(_) => "that group",
            Self::TransactionalId(_) => "that transactional id",
        }
    }

    fn refusal(self) -> ErrorCode {
        match self {
            Self::Cluster => ErrorCode::ClusterAuthorizationFailed,
            Self::Topic(_) => ErrorCode::TopicAuthorizationFailed,
            Self::Group(_) => ErrorCode::GroupAuthorizationFailed,
            Self::TransactionalId(_) => ErrorCode::TransactionalIdAuthorizationFailed,
        }
    }

    fn operations(self) -> &'static [Operation] {
        use Operation::*;
        match self {
            Self::Cluster => &[
                Create,
                Alter,
                Describe,
                ClusterAction,
                DescribeConfigs,
                AlterConfigs,
                IdempotentWrite,
            ],
            Self::Topic(_) => {
                &[Read, Write, Create, Delete, Alter, Describe, DescribeConfigs, AlterConfigs]
            }
            Self::Group(_) => &[Read, Delete, Describe, DescribeConfigs, AlterConfigs],
            Self::TransactionalId(_) => &[Write, Describe],
        }
    }
}

impl fmt::Display for Resource<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cluster => write!(f, "the cluster"),
            Self::Topic(name) => write!(f, "the topic {name:?}"),
            Self::Group(name) => write!(f, "the group {name:?}"),
            Self::TransactionalId(name) => write!(f, "the transactional id {name:?}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{AccessChange, Pattern, Rule};

    use super::*;
    use Operation::*;
    use Permission::{Allow, Deny};
    use Resource::{Group, Topic};

    const HERE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1));

    /// A name that ends in `...` is a prefix.
    fn acl(permission: Permission, user: &str, operation: Operation, topic: &str) -> Acl {
        let (matching, name) = match topic.strip_suffix("...") {
            Some(prefix) => (Matching::Prefixed, prefix.to_owned()),
            None => (Matching::Literal, topic.to_owned()),
        };
        let pattern = Pattern { kind: ResourceKind::Topic, matching, name };
        Acl {
            pattern,
            user: user.to_owned(),
            rule: Rule { permission, operation, host: None, prefix: None },
        }
    }

    fn truck_under<const N: usize>(acls: [Acl; N]) -> Rights {
        let mut access = Access::default();
        acls.into_iter().for_each(|acl| access.apply(&AccessChange::AddAcl(acl)));
        Rights::granted(&"truck".into(), HERE, &access)
    }

    #[test]
    fn an_acl_gives_only_its_user_its_operation_on_its_resource() {
        let truck = truck_under([acl(Allow, "truck", Write, "scans"), acl(Allow, "van", All, "*")]);
        assert!(truck.allows(Write, Topic("scans")));
        assert_eq!(truck.check(Read, Topic("scans")), Err(ErrorCode::TopicAuthorizationFailed));
        assert!(!truck.allows(Write, Topic("scans-2")));
        assert_eq!(truck.check(Write, Group("scans")), Err(ErrorCode::GroupAuthorizationFailed));
    }

    #[test]
    fn a_denial_beats_any_allowance() {
        let truck = truck_under([
            acl(Allow, "truck", All, "*"),
            acl(Allow, "truck", Write, "bills-eu"),
            acl(Deny, "*", Write, "bills..."),
        ]);
        assert!(truck.allows(Write, Topic("bill")));
        assert!(!truck.allows(Write, Topic("bills")));
        assert!(!truck.allows(Write, Topic("bills-eu")));
        assert!(truck.allows(Read, Topic("bills-eu")));
    }

    #[test]
    fn a_certificate_is_denied_in_kafkas_spelling_and_in_that_of_earlier_releases() {
        let kafkas = "2.5.4.5=#13023137,CN=truck";
        for denied in [kafkas, "SERIALNUMBER=17,CN=truck"] {
            let mut access = Access::default();
            access.apply(&AccessChange::AddAcl(acl(Allow, "*", Write, "scans")));
            access.apply(&AccessChange::AddAcl(acl(Deny, denied, All, "scans")));
            assert!(!Rights::granted(&kafkas.into(), HERE, &access).allows(Write, Topic("scans")));
        }
    }

    #[test]
    fn only_an_allowance_implies_describing() {
        let truck = truck_under([acl(Allow, "truck", Write, "*"), acl(Deny, "truck", Read, "*")]);
        assert!(truck.allows(Describe, Topic("scans")));
        assert!(!truck.allows(DescribeConfigs, Topic("scans")));
        assert_eq!(truck.operations(true, Topic("scans")), 1 << 4 | 1 << 8);
    }

    #[test]
    fn a_rule_for_another_host_counts_for_nothing() {
        let from = |host, acl: Acl| Acl { rule: Rule { host: Some(host), ..acl.rule }, ..acl };
        let elsewhere = IpAddr::from([10, 0, 0, 2]);
        let truck = truck_under([
            from(HERE, acl(Allow, "truck", Write, "scans")),
            from(elsewhere, acl(Deny, "truck", Write, "scans")),
            from(elsewhere, acl(Allow, "truck", Read, "scans")),
        ]);
        assert!(truck.allows(Write, Topic("scans")));
        assert!(!truck.allows(Read, Topic("scans")));
    }

    #[test]
    fn a_range_covers_just_the_addresses_with_its_prefix() {
        let from = |range, acl: Acl| Acl { rule: acl.rule.for_host(range).unwrap(), ..acl };
        let may_write = |allowed, denied| {
            let rules = [(allowed, Allow), (denied, Deny)];
            truck_under(rules.map(|(range, it)| from(range, acl(it, "truck", Write, "scans"))))
                .allows(Write, Topic("scans"))
        };
        assert!(may_write("10.0.0.0/8", "10.0.0.2/31") && may_write("10.0.0.77/24", "::/0"));
        assert!(!may_write("10.0.0.0/8", "10.0.0.0/31") && !may_write("*", "0.0.0.0/0"));
        assert!(!may_write("10.0.1.0/24", "::1") && !may_write("::/0", "::1"));
    }

    #[test]
    fn a_writer_is_one_whose_allowance_is_not_wholly_denied() {
        let is_writer = |allowed, denied| {
            truck_under([acl(Allow, "truck", Write, allowed), acl(Deny, "*", All, denied)])
                .may_write_somewhere()
        };
        assert!(is_writer("scans...", "scans"));
        assert!(is_writer("*", "s..."));
        assert!(!is_writer("scans...", "s..."));
        assert!(!is_writer("scans", "*"));
        assert!(!truck_under([acl(Allow, "truck", Read, "*")]).may_write_somewhere());
    }
}
