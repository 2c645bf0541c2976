//! A mirror between two clusters that ask who is calling.

use std::process::Command;

use anyhow::Result;
use hawser_harness::{Authority, run};

use crate::security::{Locked, password};
use crate::shell::{command, feed, numbers};
use crate::{complaint_of, one_broker};

#[test]
fn only_a_super_user_creates_a_mirror_which_logs_in_over_tls_and_shows_no_secret() -> Result<()> {
    let (ours, foreign) = (Authority::new()?, Authority::new()?);
    let identity = ours.issue("node")?;
    let source =
        Locked::start(one_broker().set("tls.certificate", &identity).set("tls.key", &identity))?;
    let copy = Locked::start(one_broker())?;
    let at_source =
        |words: &str| source.hawser("admin", &format!("{words} --tls-ca {}", ours.root()));
    run(&mut at_source("topic create scans --partitions 1"))?;
    feed(&mut at_source("produce scans"), numbers(0..10))?;
    run(&mut at_source("group reset billing --topic scans --to 4"))?;
    // The rights that the page on migration lists.
    feed(&mut at_source("user set reader"), password("reader"))?;
    run(&mut at_source("acl add reader read,describe-configs --topic *"))?;
    run(&mut at_source("acl add reader describe --group *"))?;
    feed(&mut copy.hawser("admin", "user set operator"), password("operator"))?;
    run(&mut copy.hawser("admin", "acl add operator all --cluster"))?;

    let create = |user: &str, trusted: &Authority, secret: &str| {
        let (from, root) = (source.cluster.bootstrap(), trusted.root());
        let words =
            format!("mirror create old --from {from} --from-user reader --from-tls-ca {root}");
        let mut command = copy.hawser(user, &words);
        command.env("HAWSER_FROM_PASSWORD", password(secret));
        command
    };
    assert!(complaint_of(&mut create("operator", &ours, "reader")).contains("only a super user"));
    assert!(complaint_of(&mut create("admin", &foreign, "reader")).contains("certificate"));
    assert!(
        complaint_of(&mut create("admin", &ours, "guess")).contains("wrong user name or password")
    );
    let mut said = run(create("admin", &ours, "reader").arg("--json"))?;
    for words in ["mirror status old --wait 60s --json", "mirror list --json", "status --json"] {
        said += &run(&mut copy.hawser("admin", words))?;
    }

    feed(&mut copy.hawser("admin", "user set watcher"), password("watcher"))?;
    run(&mut copy.hawser("admin", "acl add watcher describe --cluster"))?;
    let shown =
        String::from_utf8(copy.hawser("watcher", "mirror status old --json").output()?.stdout)?;
    assert!(shown.contains("Describe on each") && !shown.contains("scans"), "{shown}");
    run(&mut copy.hawser("admin", "acl add watcher describe --topic scans --group billing"))?;
    assert!(run(&mut copy.hawser("watcher", "mirror status old --wait 60s"))?.contains("scans"));

    let as_bytes = format!("{:?}", password("reader").as_bytes()).replace(' ', "");
    assert!(!said.contains(&password("reader")) && !said.contains(&as_bytes), "{said}");
    assert_eq!(
        run(&mut copy.hawser("admin", "consume scans --group billing --until end"))?,
        numbers(4..10)
    );
    copy.finish().and(source.finish())
}

#[test]
fn acls_and_quotas_follow_the_source_on_request_until_the_promotion() -> Result<()> {
    let (source, copy) = (Locked::start(one_broker())?, Locked::start(one_broker())?);
    let say = |site: &Locked, words: &str| run(&mut site.hawser("admin", words));
    let permits = |site| anyhow::Ok([say(site, "acl list")?, say(site, "quota list")?]);
    let (none, create) = (
        permits(&copy)?,
        format!("create old --from {} --from-user admin", source.cluster.bootstrap()),
    );
    let create = |mut command: Command, options: &str| {
        command.env("HAWSER_FROM_PASSWORD", password("admin"));
        run(command.args(create.split(' ')).args(options.split_whitespace()))
    };
    for words in [
        "topic create scans --partitions 1",
        "acl add truck write --topic scans",
        "acl add thief read --topic scans",
        "quota set --for-user truck producer_byte_rate=1000",
        "quota set --for-user thief consumer_byte_rate=1000",
    ] {
        say(&source, words)?;
    }
    create(copy.hawser("admin", "mirror"), "")?;
    say(&copy, "mirror status old --wait 60s").and_then(|_| say(&copy, "mirror delete old"))?;
    assert_eq!(permits(&copy)?, none);

    create(copy.hawser("admin", "mirror"), "--acls --quotas")?;
    say(&copy, "mirror status old --wait 60s")?;
    assert_eq!(permits(&copy)?, permits(&source)?);

    say(&source, "acl add former read --topic scans")?;
    say(&copy, "mirror status old --wait 60s").and_then(|_| say(&copy, "mirror delete old"))?;
    assert_eq!(permits(&copy)?, none);
    say(&source, "acl remove former read --topic scans")?;
    create(copy.hawser("admin", "mirror"), "--acls --quotas")?;

    say(&copy, "acl add local read --topic bills")?;
    for words in [
        "acl remove thief read --topic scans",
        "acl add thief all --topic scans --deny",
        "quota set --for-user truck producer_byte_rate=2000",
        "quota unset --for-user thief consumer_byte_rate",
    ] {
        say(&source, words)?;
    }
    say(&copy, "mirror promote old")?;
    say(&source, "acl add local read --topic bills")?;
    assert_eq!(permits(&copy)?, permits(&source)?);

    let open = one_broker().start()?;
    let refusal = create(command(&open, "mirror"), "--acls").unwrap_err();
    assert!(format!("{refusal:#}").contains("ACLs need authentication"), "{refusal:#}");
    copy.finish().and(source.finish()).and(open.finish())
}

pub(super) fn administer(site: &Locked, words: &str) -> Result<String> {
    run(site.hawser("admin", words).env("HAWSER_FROM_PASSWORD", password("admin")))
}

pub(super) fn follow_acls(source: &Locked, copy: &Locked, topic: &str) -> Result<()> {
    let from = source.cluster.bootstrap();
    administer(source, &format!("topic create {topic} --partitions 1"))?;
    administer(
        copy,
        &format!("mirror create {topic} --topics {topic} --acls --from {from} --from-user admin"),
    )?;
    administer(copy, &format!("mirror status {topic} --wait 60s")).map(drop)
}

pub(super) const WRITERS: [&str; 3] = ["truck", "van", "thief"];

/// A mirror `scans` of that topic, to which the [`WRITERS`] may write.
pub(super) fn pair_with_writers() -> Result<(Locked, Locked)> {
    let (source, copy) = (Locked::start(one_broker())?, Locked::start(one_broker())?);
    for user in WRITERS {
        administer(&source, &format!("acl add {user} write --topic scans"))?;
        feed(&mut copy.hawser("admin", &format!("user set {user}")), password(user))?;
    }
    follow_acls(&source, &copy, "scans").map(|()| (source, copy))
}

pub(super) fn who_writes(site: &Locked) -> [bool; 3] {
    WRITERS.map(|user| feed(&mut site.hawser(user, "produce scans"), "1\n").is_ok())
}

#[test]
fn a_ban_that_closes_the_source_ends_with_the_promotion_and_no_later_mirror_brings_it_back()
-> Result<()> {
    let (source, copy) = pair_with_writers()?;
    administer(&source, "acl add * write --topic scans --deny")?;

    administer(&copy, "mirror promote scans")?;
    assert_eq!(who_writes(&copy), [true; 3]);

    administer(&copy, "mirror delete scans")?;
    follow_acls(&source, &copy, "bills")?;
    assert_eq!(who_writes(&copy), [true; 3]);
    copy.finish().and(source.finish())
}

#[test]
fn deleting_a_later_mirror_leaves_promoted_topics_their_rights() -> Result<()> {
    let (source, copy) = pair_with_writers()?;
    administer(&copy, "mirror promote scans")?;
    administer(&copy, "mirror delete scans")?;
    administer(&source, "acl add clerk write --topic bills")?;
    follow_acls(&source, &copy, "bills")?;
    assert!(administer(&copy, "acl list")?.contains("clerk"));

    administer(&copy, "mirror delete bills")?;

    assert!(!administer(&copy, "acl list")?.contains("clerk"));
    assert_eq!(who_writes(&copy), [true; 3]);
    copy.finish().and(source.finish())
}

#[test]
fn a_promotion_names_and_keeps_a_ban_that_is_older_than_its_mirror() -> Result<()> {
    let (source, copy) = (Locked::start(one_broker())?, Locked::start(one_broker())?);
    administer(&source, "acl add * write --topic scans --deny")?;
    follow_acls(&source, &copy, "scans")?;

    let said = administer(&copy, "mirror promote scans --lift-bans")?;

    assert!(said.contains("hold here too") && said.contains("Deny"), "{said}");
    assert!(administer(&copy, "acl list")?.contains("Deny"));
    copy.finish().and(source.finish())
}

#[test]
fn a_promotion_asks_which_bans_of_single_users_were_for_the_cut_over() -> Result<()> {
    let (source, copy) = pair_with_writers()?;
    administer(&source, "acl add truck write --topic * --deny")?;
    administer(&source, "acl remove van write --topic scans")?;
    administer(&source, "acl remove thief write --topic scans")?;

    for words in ["mirror promote scans", "mirror promote scans --lift-bans --except theif"] {
        let complaint = complaint_of(&mut copy.hawser("admin", words));
        assert!(WRITERS.iter().all(|it| complaint.contains(it)), "{complaint}");
    }
    assert!(administer(&copy, "mirror list")?.contains("running"));

    administer(&copy, "mirror promote scans --lift-bans --except thief")?;
    assert_eq!(who_writes(&copy), [true, true, false]);
    copy.finish().and(source.finish())
}
