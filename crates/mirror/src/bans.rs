//! *Write bans*: the changes of a source's ACLs that take away a right to write, or to commit offsets. Operators make
//! them to close the source for a cut-over, and then they must not outlast the promotion. But they also make them to
//! shut a user out.
//!
//! # Invariant
//!
//! A ban is copied like any other change, and only a promotion lifts it. Unless the operator says so, that lifts
//! none that singles out a user, an address or a topic.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::Timestamp;
use hawser_model::metadata::{
    Acl, Cluster, Matching, Operation, Permission, Permits, ResourceKind,
};

/// No cut-over keeps its applications waiting for longer, so an older ban is meant to last.
const LONGEST_CUT_OVER: Duration = Duration::from_secs(24 * 3600);

/// The value of [`Permits::bans`] once the source has gone from the `old` ACLs to the `new` ones.
pub fn after(
    old: &Permits,
    new: &Permits,
    copies: &[&str],
    now: Timestamp,
) -> Vec<(Acl, Timestamp)> {
    let was_allowed = |denial: &&Acl| {
        old.acls
            .iter()
            .any(|it| !is_denial(it) && concerns_writing(it) && Permits::overlap(it, denial))
    };
    let concerns_a_copy = |it: &&Acl| {
        concerns_writing(it)
            && (it.pattern.kind != ResourceKind::Topic
                || copies.iter().any(|name| it.pattern.covers(name)))
    };
    let denied = new.acls.difference(&old.acls).filter(|it| is_denial(it)).filter(was_allowed);
    let revoked = old.acls.difference(&new.acls).filter(|it| !is_denial(it));
    let made = denied.chain(revoked).filter(concerns_a_copy).map(|it| (it.clone(), now));
    let lasting = old.bans.iter().filter(|(it, since)| {
        new.acls.contains(it) == is_denial(it) && now - *since < LONGEST_CUT_OVER
    });
    BTreeMap::from_iter(made.chain(lasting.cloned())).into_iter().collect()
}

/// Whether these bans do nothing but close all the mirror's topics to everybody, which can only be for the cut-over.
pub fn close_the_source<'a>(bans: &[Acl], mut copies: impl Iterator<Item = &'a String>) -> bool {
    let is_closed = |name: &String| {
        bans.iter().any(|it| it.pattern.kind == ResourceKind::Topic && it.pattern.covers(name))
    };
    bans.iter().all(|it| is_denial(it) && it.user == Acl::WILDCARD && it.rule.host.is_none())
        && copies.all(is_closed)
}

/// Whether this would be a new ban or right here on none but promoted topics. The source has no say over those, and stays
/// closed while other mirrors of it go on.
pub fn is_left_behind(cluster: &Cluster, acl: &Acl) -> bool {
    let Acl { pattern, rule, .. } = acl;
    let names_one = pattern.matching == Matching::Literal && pattern.name != Acl::WILDCARD;
    let covered =
        || cluster.topics().filter(|it| it.is_for_applications() && pattern.covers(&it.name));
    let bans = rule.operation == Operation::Write || rule.operation == Operation::All && names_one;
    pattern.kind == ResourceKind::Topic
        && (bans || !is_denial(acl))
        && !cluster.access().has(acl)
        && covered().next().is_some()
        && covered().all(|it| it.origin.as_ref().is_some_and(|it| it.is_promoted))
}

/// The copied denials, of whatever age, that close one of the `copies` to every user.
pub fn closing(permits: &Permits, copies: &[&str]) -> Vec<Acl> {
    let closes = |it: &&Acl| {
        is_denial(it)
            && concerns_writing(it)
            && it.user == Acl::WILDCARD
            && it.pattern.kind == ResourceKind::Topic
            && copies.iter().any(|name| it.pattern.covers(name))
    };
    permits.acls.iter().filter(closes).cloned().collect()
}

fn is_denial(acl: &Acl) -> bool {
    acl.rule.permission == Permission::Deny
}

fn concerns_writing(Acl { pattern, rule, .. }: &Acl) -> bool {
    let needed = match pattern.kind {
        ResourceKind::Topic | ResourceKind::TransactionalId => Operation::Write,
        ResourceKind::Group => Operation::Read,
        ResourceKind::Cluster => return false,
    };
    [needed, Operation::All].contains(&rule.operation)
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{Pattern, Rule};

    use super::Operation::{All, Read, Write};
    use super::Permission::{Allow, Deny};
    use super::*;

    fn acl(permission: Permission, user: &str, operation: Operation, topic: &str) -> Acl {
        let pattern =
            Pattern { kind: ResourceKind::Topic, matching: Matching::Literal, name: topic.into() };
        Acl {
            pattern,
            user: user.into(),
            rule: Rule { permission, operation, host: None, prefix: None },
        }
    }

    #[test]
    fn a_ban_takes_a_right_to_write_to_a_copy_and_counts_until_it_is_undone_or_a_day_old() {
        let (grant, denial) = (acl(Allow, "truck", Write, "scans"), acl(Deny, "*", Write, "*"));
        let others = [acl(Allow, "truck", Write, "private"), acl(Allow, "audit", Read, "scans")];
        let mut permits = Permits::default();
        let mut look = |hour: i64, acls: &[&Acl]| {
            let mut new =
                Permits { acls: acls.iter().copied().cloned().collect(), ..Permits::default() };
            new.bans = after(&permits, &new, &["scans"], Timestamp::new(hour * 3_600_000));
            permits = new;
            Vec::from_iter(permits.bans.iter().map(|(it, _)| it.rule.permission))
        };
        assert_eq!(look(0, &[&grant, &others[0], &others[1], &denial]), []);
        assert_eq!(look(1, &[&grant, &acl(Deny, "audit", All, "scans")]), []);
        assert_eq!(look(2, &[&denial]), [Deny, Allow]);
        assert_eq!(look(25, &[&denial, &grant]), [Deny]);
        assert_eq!(look(26, &[&denial, &grant]), []);
    }

    #[test]
    fn only_denials_for_everybody_on_every_copy_are_known_to_be_for_the_cut_over() {
        let copies = ["scans", "bills"].map(String::from);
        let close = |bans: &[Acl]| close_the_source(bans, copies.iter());
        let [scans, bills, all] = ["scans", "bills", "*"].map(|it| acl(Deny, "*", Write, it));
        assert!(close(&[scans.clone(), bills]) && !close(&[scans]));
        assert!(!close(&[all.clone(), acl(Deny, "thief", Write, "scans")]) && close(&[all]));
        assert!(!close(&[acl(Allow, "*", Write, "*")]));
    }
}
