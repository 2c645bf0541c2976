//! Clients without a login, in a cluster that has logins or ACLs.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_harness::{Authority, Cluster, Ports, run, wait_until};

use super::http::{answer, status};
use super::{Locked, one_broker};
use crate::complaint_of;
use crate::listeners::restart_with;
use crate::shell::{command, feed, say};

#[test]
fn permission_for_an_open_port_makes_no_stranger_a_super_user() -> Result<()> {
    let ports = Ports::reserve(1)?;
    let open = format!("127.0.0.1:{}", ports.base());
    let shape = one_broker().set("listeners.open", format!("{{ listen = '{open}' }}"));
    let locked = Locked::with_truck(shape.set("security.allow_unauthenticated", true))?;
    let stranger = |words| command(&locked.cluster, &format!("{words} --bootstrap {open}"));

    assert!(complaint_of(&mut stranger("consume scans --until end")).contains("no right"));
    let refusal = feed(&mut stranger("user set intruder"), "a-password").unwrap_err();
    assert!(format!("{refusal:#}").contains("lacks the right to Alter"), "{refusal:#}");

    run(&mut locked.hawser("admin", "acl add ANONYMOUS read --topic scans"))?;
    run(&mut stranger("consume scans --until end"))?;
    locked.finish()
}

fn with_acls_and_no_logins(secret: &tempfile::NamedTempFile) -> Result<Cluster> {
    std::fs::write(secret, "sixteen or more bytes")?;
    let path = secret.path().display();
    let mut cluster = crate::one_broker().set("security.node_secret_file", &path).start()?;
    feed(&mut command(&cluster, "user set truck"), "made ahead of time")?;
    for words in ["topic create scans", "acl add ANONYMOUS read --topic scans", "topic create pay"]
    {
        say(&cluster, words)?;
    }
    for ignored in ["acl add truck read --topic pay", "acl add ANONYMOUS read --topic pay --deny"] {
        assert!(complaint_of(&mut command(&cluster, ignored)).contains("need authentication"));
    }
    let logins =
        ["security.sasl=SCRAM-SHA-512".into(), format!("security.admin_password_file={path}")];
    restart_with(&mut cluster, 1, &logins)?;
    let mut grant = command(&cluster, "acl add truck read --topic pay --user admin");
    run(grant.env("HAWSER_PASSWORD_FILE", secret.path()))?;
    restart_with(&mut cluster, 1001, &logins)?;
    for name in ["metadata.log", "metadata.spare"] {
        let file = cluster.node(1001).disks[0].join(name).metadata()?;
        assert_eq!(
            file.mode() & 0o077,
            0,
            "{name} is older than the logins, and now gets the hashes"
        );
    }

    restart_with(&mut cluster, 1001, &[])?;
    restart_with(&mut cluster, 1, &[])?;
    Ok(cluster)
}

#[test]
fn acls_bind_strangers_at_an_open_node_that_has_no_metadata_yet() -> Result<()> {
    let secret = tempfile::NamedTempFile::new()?;
    let mut cluster = with_acls_and_no_logins(&secret)?;
    cluster.kill_together(&[1, 1001])?;
    for alone in [1, 1001] {
        cluster.spawn(alone)?;
        let health = || cluster.node(alone).get("/health");
        wait_until("its disks", || health().is_ok_and(|it| !it.contains("recovering")))?;
        for request in ["GET /metrics", "POST /disks {}"] {
            let status = status(cluster.node(alone), request, &["host: localhost"]);
            assert!([403, 503].contains(&status), "node {alone} answers {request} with {status}");
        }
        cluster.kill(alone)?;
    }
    Ok(())
}

/// Only broker 2 asks for a login, and there is no ACL yet.
fn half_secured(secret: &tempfile::NamedTempFile) -> Result<Cluster> {
    std::fs::write(secret, "sixteen or more bytes")?;
    let path = secret.path().display();
    let shape = crate::one_broker().brokers(2).set("security.node_secret_file", &path);
    let mut cluster = shape.start()?;
    let logins =
        ["security.sasl=SCRAM-SHA-512".into(), format!("security.admin_password_file={path}")];
    restart_with(&mut cluster, 2, &logins)?;
    Ok(cluster)
}

fn as_admin(cluster: &Cluster, secret: &tempfile::NamedTempFile, words: &str) -> Result<String> {
    let locked = cluster.node(2).kafka.as_ref().unwrap();
    let mut command = command(cluster, &format!("{words} --user admin --bootstrap {locked}"));
    run(command.env("HAWSER_PASSWORD_FILE", secret.path()))
}

/// Asks broker 1, which hears no other node.
fn is_refused_after_a_missed_first_acl(request: &str) -> Result<bool> {
    let secret = tempfile::NamedTempFile::new()?;
    let mut cluster = half_secured(&secret)?;
    as_admin(&cluster, &secret, "topic create pay --partitions 1 --replication-factor 2")?;
    cluster.terminate(1)?;
    as_admin(&cluster, &secret, "acl add truck read --topic pay")?;
    cluster.kill_together(&[2, 1001])?;
    cluster.spawn(1)?;
    let health = || cluster.node(1).get("/health");
    wait_until("its disks", || health().is_ok_and(|it| !it.contains("recovering")))?;
    let answer = answer(cluster.node(1), request, &["host: localhost"]);
    Ok(answer.contains("out of touch with the cluster"))
}

#[test]
fn a_broker_without_its_lease_lets_no_stranger_read_records_or_delete_topics() -> Result<()> {
    let drain =
        r#"POST /admin {"Operate":{"operations":[{"Drain":{"broker":2}}],"dry_run":false}}"#;
    for request in ["GET /api/records/1/pay/0/0", r#"POST /admin {"DeleteTopics":[1]}"#, drain] {
        assert!(is_refused_after_a_missed_first_acl(request)?, "{request}");
    }
    Ok(())
}

#[test]
fn nor_does_it_show_a_stranger_its_metrics() {
    assert!(is_refused_after_a_missed_first_acl("GET /metrics").unwrap(), "a stranger is served");
}

#[test]
fn an_open_cluster_is_recovered_only_by_one_who_has_its_node_secret() -> Result<()> {
    let (secret, other) = (tempfile::NamedTempFile::new()?, tempfile::NamedTempFile::new()?);
    std::fs::write(&secret, "sixteen or more bytes\nand the secret that is being replaced\n")?;
    std::fs::write(&other, "sixteen other bytes")?;
    let shape = crate::one_broker().brokers(3);
    let mut cluster = shape.set("security.node_secret_file", secret.path().display()).start()?;
    cluster.kill_together(&[1, 2, 3, 1001])?;
    [1, 1001].into_iter().try_for_each(|id| cluster.spawn(id))?;
    let resume = |file: &tempfile::NamedTempFile| {
        run(command(&cluster, "resume --without 2,3").env("HAWSER_NODE_SECRET_FILE", file.path()))
    };

    wait_until("a refusal", || {
        resume(&other).unwrap_err().to_string().contains("--node-secret-file")
    })?;
    resume(&secret)?;

    cluster.wait_until_ready(1)?;
    cluster.finish()
}

#[test]
fn where_nodes_link_by_certificates_it_takes_the_nodes_key() -> Result<()> {
    let authority = Authority::new()?;
    let (own, other) = (authority.issue("node")?, authority.issue("other")?);
    let shape = crate::one_broker().brokers(3).set("tls.certificate", &own);
    let mut cluster = shape.set("tls.peer_ca", authority.root()).start()?;
    cluster.kill_together(&[1, 2, 3, 1001])?;
    [1, 1001].into_iter().try_for_each(|id| cluster.spawn(id))?;
    let words = format!("resume --without 2,3 --tls-ca {}", authority.root());
    let resume = |file: &str| run(command(&cluster, &words).env("HAWSER_NODE_SECRET_FILE", file));

    wait_until("a refusal", || {
        resume(&other).unwrap_err().to_string().contains("--node-secret-file")
    })?;
    resume(&own)?;

    cluster.wait_until_ready(1)?;
    cluster.finish()
}

/// The controller sends a starting broker its last snapshot first, and then the changes since.
#[test]
fn acls_bind_strangers_at_a_starting_broker_that_is_sent_a_snapshot_from_before_them() -> Result<()>
{
    let secret = tempfile::NamedTempFile::new()?;
    let mut cluster = half_secured(&secret)?;
    let as_admin = |words: &str| as_admin(&cluster, &secret, words);
    for topic in 0..40 {
        as_admin(&format!("topic create t{topic} --partitions 30 --replication-factor 2"))?;
    }
    as_admin("acl add truck read --topic t0")?;
    let ask = |cluster: &Cluster| status(cluster.node(1), "GET /api/cluster", &["host: localhost"]);
    assert_eq!(ask(&cluster), 403);

    for _ in 0..4 {
        cluster.kill(1)?;
        cluster.spawn(1)?;
        let began = Instant::now();
        while cluster.node(1).get("/health").is_err() {
            assert!(began.elapsed() < Duration::from_secs(60), "its HTTP port stays shut");
            std::thread::sleep(Duration::from_millis(1));
        }
        wait_until("a verdict", || {
            let status = ask(&cluster);
            assert!([403, 503].contains(&status), "a stranger gets {status}");
            status == 403
        })?;
    }
    cluster.finish()
}

#[test]
fn acls_bind_strangers_at_an_open_node_that_has_only_empty_disks() {
    let secret = tempfile::NamedTempFile::new().unwrap();
    let mut cluster = with_acls_and_no_logins(&secret).unwrap();
    cluster.kill_together(&[1, 1001]).unwrap();
    cluster.wipe(1).and_then(|()| cluster.spawn(1)).unwrap();
    wait_until("its HTTP port", || cluster.node(1).get("/health").is_ok()).unwrap();
    let is_served = |_| status(cluster.node(1), "GET /metrics", &["host: localhost"]) == 200;
    assert!(!(0..20).any(is_served), "a stranger is served");
}

#[test]
fn acls_bind_strangers_at_a_node_whose_own_settings_ask_for_no_login() -> Result<()> {
    let secret = tempfile::NamedTempFile::new()?;
    let cluster = with_acls_and_no_logins(&secret)?;
    say(&cluster, "consume scans --until end")?;
    assert!(complaint_of(&mut command(&cluster, "consume pay --until end")).contains("no right"));
    for node in cluster.nodes() {
        assert_eq!(status(node, "GET /api/records/1/pay/0/0", &["host: localhost"]), 403);
    }
    cluster.finish()
}

#[test]
fn after_ten_wrong_proofs_of_the_node_secret_only_ten_a_second_are_answered() -> Result<()> {
    let locked = Locked::start(one_broker())?;
    let began = Instant::now();
    for _ in 0..42 {
        let mut link = TcpStream::connect(&locked.cluster.node(1).peer)?;
        link.write_all(&[&b"HWSK"[..], &[0; 64]].concat())?;
        assert_eq!(link.read_to_end(&mut Vec::new())?, 32, "it gets a nonce, and no proof");
    }
    assert!(began.elapsed() > Duration::from_secs(3));
    locked.finish()
}

#[test]
fn acls_bind_strangers_at_an_open_controller_whose_disk_cannot_be_read() {
    let secret = tempfile::NamedTempFile::new().unwrap();
    let mut cluster = with_acls_and_no_logins(&secret).unwrap();
    cluster.kill(1001).unwrap();
    for name in ["metadata.log", "metadata.spare"] {
        let path = cluster.node(1001).disks[0].join(name);
        std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path)).unwrap();
    }
    cluster.spawn(1001).unwrap();
    let controller = cluster.node(1001);
    let has_failed = || controller.get("/health").is_ok_and(|it| it.contains("failed"));
    wait_until("the failure", has_failed).unwrap();

    let ask = |request| status(controller, request, &["host: localhost"]);
    for request in ["GET /api/records/1/pay/0/0", r#"POST /admin "Status""#] {
        assert_ne!(ask(request), 200, "{request}");
    }
    let overview = super::http::answer(controller, "GET /api/cluster", &["host: localhost"]);
    assert!(!overview.contains("pay"), "{overview}");
    assert_ne!(ask("GET /metrics"), 200, "a stranger is served: {overview}");
}
