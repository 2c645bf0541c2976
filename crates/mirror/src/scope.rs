//! Confines a source's ACLs to the topics that have not been promoted here. While applications move in waves, the
//! source's operators close it to them, or remove their rights, and that must not reach them here.
//!
//! # Invariant
//!
//! A mirror adds no ACL that covers a promoted topic. Its copies get every ACL that covers them at the source, and
//! no right comes without the denials that limit it.

use std::collections::BTreeSet;

use hawser_model::metadata::{Acl, Matching, Pattern, Permission, Promoted, ResourceKind};

/// Replaces each ACL that covers a promoted topic, and that is not here yet, with narrower ones.
pub fn confine(
    acls: BTreeSet<Acl>,
    promoted: &Promoted,
    copies: &[&str],
    is_here: impl Fn(&Acl) -> bool,
) -> BTreeSet<Acl> {
    let (wide, mut confined): (BTreeSet<_>, BTreeSet<_>) =
        acls.into_iter().partition(|it| promoted.is_covered_by(&it.pattern) && !is_here(it));
    let (kind, matching) = (ResourceKind::Topic, Matching::Literal);
    let copies =
        Vec::from_iter(copies.iter().map(|&it| Pattern { kind, matching, name: it.into() }));
    let granted = confined.iter().filter(|it| it.rule.permission == Permission::Allow);
    let granted =
        granted.map(|it| &it.pattern).filter(|it| it.kind == kind && !promoted.is_covered_by(it));
    let granted = BTreeSet::from_iter(granted.cloned());
    for acl in wide {
        let limited = granted.iter().filter(|_| acl.rule.permission == Permission::Deny);
        let within = copies.iter().chain(limited).filter(|it| acl.pattern.covers(&it.name));
        confined.extend(within.map(|it| Acl { pattern: it.clone(), ..acl.clone() }));
    }
    confined
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{Operation, Rule};

    use super::*;

    /// Each word is `+` or `-` and a name, which is a prefix if it ends with a dot.
    fn acls(words: &str) -> BTreeSet<Acl> {
        let acl = |word: &str| {
            let permission =
                if word.starts_with('+') { Permission::Allow } else { Permission::Deny };
            let matching = if word.ends_with('.') { Matching::Prefixed } else { Matching::Literal };
            let pattern = Pattern { kind: ResourceKind::Topic, matching, name: word[1..].into() };
            let rule = Rule { permission, operation: Operation::Read, host: None };
            Acl { pattern, user: "truck".into(), rule }
        };
        words.split_whitespace().map(acl).collect()
    }

    #[test]
    fn a_new_acl_spares_promoted_topics_and_holds_for_the_copies() {
        let promoted = Promoted::from_iter(["eu.scans"]);
        for (source, here, copied) in [
            ("+eu.scans -eu.scans +eu.bills +us.", "", "+eu.bills +us."),
            ("+eu. +*", "", "+eu.bills +fees"),
            ("+*", "+*", "+*"),
            ("-eu. +eu.old. +us.", "", "-eu.bills -eu.old. +eu.old. +us."),
        ] {
            let is_here = |it: &Acl| acls(here).contains(it);
            assert_eq!(
                confine(acls(source), &promoted, &["eu.bills", "fees"], is_here),
                acls(copied)
            );
        }
    }
}
