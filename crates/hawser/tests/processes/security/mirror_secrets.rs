//! The password with which a mirror logs in at its source.

use std::process::Command;

use anyhow::Result;
use hawser_access::Secret;
use hawser_access::sasl::Mechanism;
use hawser_harness::{Authority, Cluster, run, wait_until};
use hawser_model::metadata::{Concealed, Mirror, MirrorState, Selection, Source, SourceLogin};
use hawser_node::client::{Credentials, Options, Remote};
use hawser_protocol::peer::admin::{MirrorChange, Request};

use super::{Locked, password};
use crate::listeners::restart_with;
use crate::one_broker;
use crate::shell::{command, feed, say};

fn mirror(source: &Locked, copy: &Cluster) -> Result<()> {
    run(&mut source.hawser("admin", "topic create scans --partitions 1"))?;
    let words =
        format!("mirror create old --from {} --from-user admin", source.cluster.bootstrap());
    run(command(copy, &words).env("HAWSER_FROM_PASSWORD", password("admin")))?;
    say(copy, "mirror status old --wait 60s").map(drop)
}

fn files_with_the_password(cluster: &Cluster) -> String {
    let disks = cluster.nodes().iter().flat_map(|it| &it.disks);
    // The metadata's encoding puts a mark before each byte.
    let pattern = String::from_iter(password("admin").chars().map(|it| format!("\x18?{it}")));
    let found =
        Command::new("grep").env("LC_ALL", "C").args(["-rlE", &pattern]).args(disks).output();
    String::from_utf8(found.unwrap().stdout).unwrap()
}

#[test]
fn no_disk_shows_a_mirrors_password_which_outlasts_a_change_of_the_node_secret() -> Result<()> {
    let (old, new) = ("sixteen or more bytes", "sixteen other bytes");
    let secret = tempfile::NamedTempFile::new()?;
    std::fs::write(&secret, old)?;
    let source = Locked::start(one_broker())?;
    let mut copy =
        one_broker().set("security.node_secret_file", secret.path().display()).start()?;
    mirror(&source, &copy)?;

    for lines in [format!("{old}\n{new}"), format!("{new}\n{old}"), new.to_owned()] {
        assert_eq!(files_with_the_password(&copy), "");
        std::fs::write(&secret, lines)?;
        [1001, 1].into_iter().try_for_each(|id| restart_with(&mut copy, id, &[]))?;
        feed(&mut source.hawser("admin", "produce scans"), "parcel\n")?;
        say(&copy, "mirror status old --wait 60s")?;
    }

    assert_eq!(say(&copy, "consume scans --until end")?, "parcel\n".repeat(3));
    copy.finish().and(source.finish())
}

/// Stores a mirror as an earlier release did without a node secret.
fn mirror_in_the_clear(source: &Locked, copy: &Cluster) -> Result<()> {
    run(&mut source.hawser("admin", "topic create scans --partitions 1"))?;
    let (bootstrap, secret) =
        (vec![source.cluster.bootstrap().to_owned()], password("admin").into_bytes());
    let (mechanism, user) = ("SCRAM-SHA-512".to_owned(), "admin".to_owned());
    let sasl =
        Mechanism::named(&mechanism).map(|it| (it, user.clone(), Secret::new(secret.clone())));
    let credentials = Credentials { tls: None, sasl, options: Options::SOURCE };
    let login = Some(SourceLogin { mechanism, user, password: Concealed(secret) });
    let mirror = Mirror {
        name: "old".to_owned(),
        source_cluster: Remote::find(bootstrap.clone(), credentials)?.cluster().to_owned(),
        source: Source { bootstrap, login, ..Source::default() },
        selection: Selection { topics: "scans".to_owned(), ..Selection::default() },
        state: MirrorState::Running,
        permits: Default::default(),
        findings: Default::default(),
    };
    let request = Request::Mirror("old".to_owned(), MirrorChange::Create(mirror.into()));
    copy.node(1).post("/admin", &serde_json::to_value(request)?)?;
    assert!(say(copy, "mirror status old --wait 60s")?.contains("in the clear"));
    assert_ne!(files_with_the_password(copy), "");
    Ok(())
}

fn expect_the_password_to_go(copy: &Cluster) {
    let outcome = wait_until("the password to go", || files_with_the_password(copy).is_empty());
    assert!(outcome.is_ok(), "{}", files_with_the_password(copy));
}

#[test]
fn even_without_a_node_secret_a_deleted_mirrors_password_leaves_every_file() -> Result<()> {
    let (source, copy) = (Locked::start(one_broker())?, one_broker().controllers(3).start()?);
    mirror_in_the_clear(&source, &copy)?;

    say(&copy, "mirror delete old")?;

    expect_the_password_to_go(&copy);
    copy.finish().and(source.finish())
}

#[test]
fn a_password_that_was_stored_in_the_clear_is_sealed_once_there_is_a_node_secret() -> Result<()> {
    let (source, mut copy) = (Locked::start(one_broker())?, one_broker().start()?);
    mirror_in_the_clear(&source, &copy)?;
    let secret = tempfile::NamedTempFile::new()?;
    std::fs::write(&secret, "sixteen or more bytes")?;

    let setting = format!("security.node_secret_file={}", secret.path().display());
    for optional in ["true", "false"].map(|it| format!("security.node_secret_optional={it}")) {
        [1001, 1]
            .into_iter()
            .try_for_each(|id| restart_with(&mut copy, id, &[setting.clone(), optional.clone()]))?;
    }

    expect_the_password_to_go(&copy);
    feed(&mut source.hawser("admin", "produce scans"), "parcel\n")?;
    assert!(!say(&copy, "mirror status old --wait 60s")?.contains("in the clear"));
    assert_eq!(say(&copy, "consume scans --until end")?, "parcel\n");
    copy.finish().and(source.finish())
}

#[test]
fn no_disk_of_a_cluster_without_logins_shows_a_mirrors_password() -> Result<()> {
    let (source, copy) = (Locked::start(one_broker())?, one_broker().start()?);

    let said = format!("{:#}", mirror(&source, &copy).unwrap_err());

    assert!(said.contains("security.node_secret_file"), "{said}");
    assert_eq!(files_with_the_password(&copy), "");
    copy.finish().and(source.finish())
}

#[test]
fn a_cluster_with_logins_takes_no_password_that_it_cannot_encrypt() -> Result<()> {
    let (source, authority) = (Locked::start(one_broker())?, Authority::new()?);
    let admin = tempfile::NamedTempFile::new()?;
    std::fs::write(&admin, password("admin"))?;
    let shape = one_broker().set("tls.certificate", authority.issue("node")?);
    let shape = shape.set("tls.peer_ca", authority.root()).set("security.sasl", "SCRAM-SHA-512");
    let copy = shape.set("security.admin_password_file", admin.path().display()).start()?;

    let (from, root) = (source.cluster.bootstrap(), authority.root());
    let words =
        format!("mirror create old --from {from} --from-user admin --user admin --tls-ca {root}");
    let passwords = ["HAWSER_PASSWORD", "HAWSER_FROM_PASSWORD"].map(|it| (it, password("admin")));
    let said = crate::complaint_of(command(&copy, &words).envs(passwords));

    assert!(said.contains("security.node_secret_file"), "{said}");
    assert_eq!(files_with_the_password(&copy), "");
    copy.finish().and(source.finish())
}

#[test]
fn no_mirror_copies_acls_into_an_open_cluster_that_is_about_to_be_secured() -> Result<()> {
    let (source, copy) = (Locked::start(one_broker())?, one_broker().start()?);
    say(&copy, "acl add ANONYMOUS describe --cluster")?;
    let from = source.cluster.bootstrap();
    let mut create =
        command(&copy, &format!("mirror create old --acls --from {from} --from-user admin"));
    let said = crate::complaint_of(create.env("HAWSER_FROM_PASSWORD", password("admin")));
    assert!(said.contains("ACLs need authentication"), "{said}");
    copy.finish().and(source.finish())
}
