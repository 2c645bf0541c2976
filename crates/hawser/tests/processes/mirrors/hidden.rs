//! What the source may hide from the mirror's user holds up a promotion.

use anyhow::Result;
use hawser_harness::{Cluster, run, wait_until};

use super::access::administer;
use super::troubles::expect_trouble;
use super::with_node_secret;
use crate::security::{Locked, password};
use crate::shell::{command, feed, say};
use crate::{complaint_of, one_broker};

fn refusal(copy: &Cluster) -> String {
    complaint_of(&mut command(copy, "mirror promote old --wait 20s"))
}

/// A source with the groups `billing`, `billing-1` and `hidden`, whose user `reader` has these rights besides those on topics.
fn source_with(rights: &[&str]) -> Result<Locked> {
    prepare(Locked::start(one_broker())?, rights)
}

fn prepare(source: Locked, rights: &[&str]) -> Result<Locked> {
    feed(&mut source.hawser("admin", "user set reader"), password("reader"))?;
    administer(&source, "topic create scans --partitions 1")?;
    for group in ["billing", "billing-1", "hidden"] {
        administer(&source, &format!("group reset {group} --topic scans --to 0"))?;
    }
    for right in ["read,describe-configs --topic *"].iter().chain(rights) {
        administer(&source, &format!("acl add reader {right}"))?;
    }
    Ok(source)
}

fn create_as_reader(source: &Locked, copy: &Cluster, groups: &str) -> Result<String> {
    let from = source.cluster.bootstrap();
    let words = format!("mirror create old --from {from} --from-user reader --groups {groups}");
    run(command(copy, &words).env("HAWSER_FROM_PASSWORD", password("reader")))
}

#[test]
fn groups_that_may_be_hidden_hold_up_the_promotion_unless_the_mirror_names_its_own() -> Result<()> {
    let (source, copy) = (source_with(&["describe --group billing"])?, with_node_secret()?);
    let create = |groups| create_as_reader(&source, &copy, groups);

    create(".*")?;
    let complaint = complaint_of(&mut command(&copy, "mirror promote old --wait 1s"));
    assert!(complaint.contains("may hide groups"), "{complaint}");
    expect_trouble(&copy, "it has trouble following the source's topics")?;

    say(&copy, "mirror delete old").and_then(|_| create("billing --topics scans"))?;
    assert!(!say(&copy, "mirror promote old")?.contains("by name"));
    copy.finish().and(source.finish())
}

#[test]
fn a_pattern_of_groups_needs_the_right_to_describe_the_cluster_for_its_promotion() -> Result<()> {
    let (source, copy) =
        (source_with(&["describe --group billing- --prefixed"])?, with_node_secret()?);

    let created = create_as_reader(&source, &copy, "billing-[0-9]+ --topics scans")?;
    let said = [created, say(&copy, "mirror status old --wait 60s")?, refusal(&copy)];

    assert!(said.iter().all(|it| it.contains("denies to the mirror's user by name")), "{said:?}");
    administer(&source, "acl add reader describe --cluster")?;
    say(&copy, "mirror promote old")?;
    assert!(say(&copy, "group list")?.contains("billing-1"));
    copy.finish().and(source.finish())
}

#[test]
fn a_group_that_is_denied_by_name_holds_up_the_promotion() -> Result<()> {
    let rights = ["describe --group * --cluster", "describe --group hidden --deny"];
    let (source, copy) = (source_with(&rights)?, with_node_secret()?);

    create_as_reader(&source, &copy, ".*")?;

    let complaint = complaint_of(&mut command(&copy, "mirror promote old --wait 1s"));
    assert!(complaint.contains("group hidden"), "{complaint}");
    expect_trouble(&copy, "it has trouble copying groups' offsets")?;
    copy.finish().and(source.finish())
}

#[test]
fn a_hidden_topic_holds_up_the_promotion_whether_it_is_named_or_only_possible() -> Result<()> {
    let source = source_with(&["describe --group *", "describe --topic bill --prefixed --deny"])?;
    let copy = with_node_secret()?;
    administer(&source, "topic create bills")?;

    create_as_reader(&source, &copy, "billing --topics scans|bills")?;
    let complaint = complaint_of(&mut command(&copy, "mirror promote old --wait 1s"));
    assert!(complaint.contains("bills: --topics names it"), "{complaint}");

    say(&copy, "mirror delete old")?;
    let created = create_as_reader(&source, &copy, "billing --topics scans|bill.*")?;
    let said = [created, refusal(&copy), say(&copy, "mirror promote old --force")?];
    assert!(said.iter().all(|it| it.contains("the source may hide topics")), "{said:?}");
    copy.finish().and(source.finish())
}

/// Tries to promote a mirror of all topics, whose user is denied `bills` and has this right too.
fn promote_without_bills(right: &str) -> Result<(Locked, Cluster, String)> {
    let source = source_with(&["describe --group *", "describe --topic bills --deny", right])?;
    let copy = with_node_secret()?;
    administer(&source, "topic create bills")?;
    create_as_reader(&source, &copy, ".*")?;
    let complaint = refusal(&copy);
    Ok((source, copy, complaint))
}

#[test]
fn a_hidden_topic_that_only_matches_holds_up_the_promotion() -> Result<()> {
    let (source, copy, complaint) = promote_without_bills("describe --cluster")?;

    assert!(complaint.contains("bills: --topics matches it"), "{complaint}");
    assert!(say(&copy, "mirror status old").is_err());

    say(&copy, "mirror delete old")?;
    create_as_reader(&source, &copy, ".* --exclude bills")?;
    say(&copy, "mirror promote old")?;
    copy.finish().and(source.finish())
}

#[test]
fn so_does_one_whose_user_may_not_describe_the_cluster() -> Result<()> {
    let (source, copy, complaint) = promote_without_bills("describe --group billing")?;

    assert!(complaint.contains("the source may hide topics"), "{complaint}");

    say(&copy, "mirror delete old")?;
    create_as_reader(&source, &copy, "billing|billing-1 --topics scans")?;
    say(&copy, "mirror promote old")?;
    copy.finish().and(source.finish())
}

#[test]
fn so_does_one_whose_only_broker_is_down_but_that_broker_alone_does_not() -> Result<()> {
    let rights = ["describe --group * --cluster", "describe --topic bills --deny"];
    let source = prepare(Locked::start(one_broker().brokers(3))?, &rights)?;
    administer(&source, "topic create bills --partitions 1 --replication-factor 1")?;
    administer(&source, "move bills 0 --to 3")?;
    source.cluster.kill(3)?;
    let copy = with_node_secret()?;
    create_as_reader(&source, &copy, ".*")?;
    wait_until("the copy", || say(&copy, "mirror status old").is_ok())?;

    let complaint = refusal(&copy);

    assert!(complaint.contains("on a broker or disk that does not answer"), "{complaint}");
    say(&copy, "mirror delete old")?;
    create_as_reader(&source, &copy, ".* --exclude bills")?;
    say(&copy, "mirror promote old")?;
    copy.finish().and(source.finish())
}
