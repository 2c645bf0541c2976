//! Which rights and quotas a mirror may take away.

use anyhow::Result;

use super::access::{WRITERS, administer, follow_acls, pair_with_writers, who_writes};
use crate::one_broker;
use crate::security::{Locked, password};
use crate::shell::feed;

fn from(site: &Locked) -> String {
    format!("--from {} --from-user admin --acls --quotas", site.cluster.bootstrap())
}

#[test]
fn deleting_a_mirror_leaves_the_clusters_own_rights_and_quotas_as_they_were() -> Result<()> {
    let (source, copy) = (Locked::start(one_broker())?, Locked::start(one_broker())?);
    for (site, topic, rate) in [(&source, "bills-us", 1000), (&copy, "bills-eu", 2000)] {
        administer(site, &format!("topic create {topic} --partitions 1"))?;
        administer(site, "acl add billing read --topic bills- --group billing- --prefixed")?;
        administer(
            site,
            &format!(
                "quota set --for-user billing producer_byte_rate={rate} consumer_byte_rate=5000"
            ),
        )?;
    }
    let permits = || anyhow::Ok([administer(&copy, "acl list")?, administer(&copy, "quota list")?]);
    let before = permits()?;

    administer(&copy, &format!("mirror create trial {}", from(&source)))?;
    administer(&copy, "mirror status trial --wait 60s")?;
    administer(&copy, "mirror delete trial")?;

    assert_eq!(permits()?, before);
    copy.finish().and(source.finish())
}

/// The source lifts a denial after the mirror has been created anew. The copy has these rights of its own, and its
/// operator does these things to the denial while there is no mirror.
fn lift_after_a_new_creation(own: &[&str], verbs: &[&str]) -> Result<[bool; 3]> {
    let (source, copy) = pair_with_writers()?;
    let denial = "thief write --topic scans --deny";
    own.iter().try_for_each(|it| administer(&copy, &format!("acl add {it}")).map(drop))?;
    administer(&source, &format!("acl add {denial}"))?;
    administer(&copy, "mirror status scans --wait 60s")?;
    administer(&copy, "mirror delete scans")?;
    assert_eq!(administer(&copy, "acl list")?.contains("Deny"), !own.is_empty());
    verbs.iter().try_for_each(|it| administer(&copy, &format!("acl {it} {denial}")).map(drop))?;
    administer(&copy, &format!("mirror create scans {}", from(&source)))?;
    administer(&copy, "mirror status scans --wait 60s")?;

    administer(&source, &format!("acl remove {denial}"))?;
    administer(&copy, "mirror promote scans")?;

    let writes = who_writes(&copy);
    copy.finish().and(source.finish()).map(|()| writes)
}

#[test]
fn a_mirror_that_is_created_anew_still_follows_the_denials_that_it_had_copied() -> Result<()> {
    assert_eq!(lift_after_a_new_creation(&[], &[])?, [true; 3]);
    Ok(())
}

#[test]
fn so_it_does_one_that_limits_a_right_of_the_clusters_own() -> Result<()> {
    assert_eq!(lift_after_a_new_creation(&["thief write --topic *"], &[])?, [true; 3]);
    Ok(())
}

#[test]
fn but_not_one_that_an_operator_has_made_anew_in_between() -> Result<()> {
    let writes = lift_after_a_new_creation(&["thief write --topic *"], &["remove", "add"])?;
    assert_eq!(writes, [true, true, false]);
    Ok(())
}

#[test]
fn a_later_mirror_leaves_a_promoted_topics_rights_and_the_denials_that_limit_them() -> Result<()> {
    let (source, copy) = pair_with_writers()?;
    let auditor =
        ["auditor read --topic *", "clerk read --topic bills", "auditor read --topic bills --deny"];
    auditor[..2]
        .iter()
        .try_for_each(|it| administer(&source, &format!("acl add {it}")).map(drop))?;
    administer(&copy, "mirror promote scans")?;
    administer(&copy, "acl remove thief write --topic scans")?;
    administer(&source, &format!("acl add {}", auditor[2]))?;
    follow_acls(&source, &copy, "bills")?;

    for acl in auditor.into_iter().chain(["truck write --topic scans"]) {
        administer(&source, &format!("acl remove {acl}"))?;
    }
    let said = administer(&copy, "mirror promote bills")?;

    assert_eq!(who_writes(&copy), [true, true, false]);
    let left = administer(&copy, "acl list")?;
    assert!(
        left.contains("Deny") && !left.contains("clerk") && said.contains("auditor"),
        "{left}{said}"
    );
    copy.finish().and(source.finish())
}

#[test]
fn what_was_revoked_during_a_failover_does_not_come_back_with_the_first_site() -> Result<()> {
    let (first, second) = (Locked::start(one_broker())?, Locked::start(one_broker())?);
    let right = "contractor read --topic scans --group audit";
    administer(&first, "topic create scans --partitions 1")?;
    administer(&first, &format!("acl add {right}"))?;
    administer(&first, "quota set --for-user contractor consumer_byte_rate=1000")?;
    administer(&second, &format!("mirror create first {}", from(&first)))?;
    administer(&second, "mirror promote first")?;
    administer(&second, &format!("acl remove {right}"))?;
    administer(&second, "quota unset --for-user contractor consumer_byte_rate")?;

    let said = administer(&first, &format!("mirror reverse second {}", from(&second)))?;
    administer(&first, "mirror promote second")?;

    let left = administer(&first, "acl list")? + &administer(&first, "quota list")?;
    assert!(said.contains("contractor") && !left.contains("contractor"), "{said}{left}");
    first.finish().and(second.finish())
}

#[test]
fn a_denial_and_a_quota_that_are_lifted_after_a_reversal_go_at_the_first_site_too() -> Result<()> {
    let (first, second) = (Locked::start(one_broker())?, Locked::start(one_broker())?);
    let denial = "intern read --topic scans --deny";
    administer(&first, "topic create scans --partitions 1")?;
    administer(&first, &format!("acl add {denial}"))?;
    administer(&first, "quota set --for-user intern consumer_byte_rate=1000")?;
    administer(&second, &format!("mirror create first {}", from(&first)))?;
    administer(&second, "mirror promote first")?;
    administer(&first, &format!("mirror reverse second {}", from(&second)))?;

    administer(&second, "quota unset --for-user intern consumer_byte_rate")?;
    administer(&second, &format!("acl remove {denial}"))?;
    administer(&first, "mirror promote second --wait 60s")?;

    let left = administer(&first, "acl list")? + &administer(&first, "quota list")?;
    assert!(!left.contains("intern"), "{left}");
    first.finish().and(second.finish())
}

/// Moves `scans` there and back, and closes each site to writes as the runbook says. The first site also has these topics.
fn move_there_and_back(banned: &str, others: &[&str]) -> Result<(String, [bool; 3])> {
    let (first, second) = pair_with_writers()?;
    for user in WRITERS {
        feed(&mut first.hawser("admin", &format!("user set {user}")), password(user))?;
    }
    others.iter().try_for_each(|it| administer(&first, &format!("topic create {it}")).map(drop))?;
    let ban = format!("acl add * write --topic {banned} --deny");
    administer(&first, &ban).and_then(|_| administer(&second, "mirror promote scans"))?;
    administer(&first, &format!("mirror reverse back {}", from(&second)))?;
    administer(&first, "mirror status back --wait 60s").and_then(|_| administer(&second, &ban))?;
    let outcome = (administer(&first, "mirror promote back")?, who_writes(&first));
    first.finish().and(second.finish()).map(|()| outcome)
}

#[test]
fn the_ban_that_closed_the_first_site_ends_with_the_way_back() -> Result<()> {
    assert_eq!(move_there_and_back("scans", &[])?.1, [true; 3]);
    Ok(())
}

#[test]
fn one_that_stays_for_other_topics_is_not_called_undone() -> Result<()> {
    let (said, writes) = move_there_and_back("*", &["private"])?;
    assert!(
        writes == [false; 3] && said.contains("hold here") && !said.contains("undone"),
        "{said}"
    );
    Ok(())
}

#[test]
fn a_revoked_right_stays_away_from_a_copy_whose_source_is_restored() -> Result<()> {
    let (mut source, copy) = pair_with_writers()?;
    administer(&copy, "mirror delete scans")?;
    administer(&copy, &format!("mirror create scans {}", from(&source)))?;
    let (backup, home) = (tempfile::tempdir()?, source.cluster.dir().to_owned());
    let copy_disks = |site: &mut Locked, from, to| {
        site.cluster.down().and_then(|()| super::hazards::copy_nodes(&site.cluster, from, to))?;
        site.cluster.up()
    };
    copy_disks(&mut source, &home, backup.path())?;
    administer(&source, "acl remove thief write --topic scans")?;
    administer(&source, "acl add intern read --topic scans --deny")?;
    administer(&source, "quota set --for-user intern consumer_byte_rate=1000")?;
    feed(&mut source.hawser("admin", "produce scans"), "scan\n")?;
    administer(&copy, "mirror status scans --wait 60s")?;

    copy_disks(&mut source, backup.path(), &home)?;
    administer(&source, "acl remove truck write --topic scans")?;

    let acls = || administer(&copy, "acl list");
    hawser_harness::wait_until("a later revocation", || {
        acls().is_ok_and(|it| !it.contains("truck"))
    })?;
    assert!(!acls()?.contains("thief"), "the backup's right is back");
    assert!(acls()?.contains("intern") && administer(&copy, "quota list")?.contains("intern"));

    administer(&copy, "topic delete scans")?;
    administer(&copy, "mirror status scans --wait 60s")?;
    assert_eq!(acls()?, administer(&source, "acl list")?);
    copy.finish().and(source.finish())
}
