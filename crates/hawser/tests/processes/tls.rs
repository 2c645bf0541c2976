//! TLS, as stock clients and other nodes meet it.

use std::fs;
use std::process::Command;

use anyhow::Result;
use hawser_harness::{Authority, Builder, Cluster, run, wait_until};

use crate::security::Locked;
use crate::{complaint_of, hawser, one_broker};

fn with_identity(shape: Builder, identity: &str) -> Builder {
    shape.set("tls.certificate", identity).set("tls.key", identity)
}

fn kcat(cluster: &Cluster, trusted: &Authority, identity: Option<&str>) -> Command {
    let mut kcat = hawser_stock::kcat().unwrap();
    kcat.args(["-b", cluster.bootstrap(), "-Xsecurity.protocol=ssl"]);
    kcat.arg(format!("-Xssl.ca.location={}", trusted.root()));
    if let Some(identity) = identity {
        kcat.arg(format!("-Xssl.certificate.location={identity}"));
        kcat.arg(format!("-Xssl.key.location={identity}"));
    }
    kcat
}

fn is_let_in(mut kcat: Command) -> bool {
    kcat.args(["-L", "-m", "3"]).output().unwrap().status.success()
}

/// What one of Kafka's own tools prints. `line` is split at spaces.
fn java(cluster: &Cluster, trusted: &Authority, identity: &str, line: &str) -> Result<String> {
    let settings = cluster.dir().join("client.properties");
    let lines = [
        "security.protocol=SSL".to_owned(),
        format!("ssl.truststore.type=PEM\nssl.truststore.location={}", trusted.root()),
        format!("ssl.keystore.type=PEM\nssl.keystore.location={identity}"),
    ];
    fs::write(&settings, lines.join("\n"))?;
    let mut java = hawser_stock::java()?;
    java.args(format!("org.apache.kafka.tools.{line} --bootstrap-server").split(' '));
    let output = java.arg(cluster.bootstrap()).arg("--command-config").arg(settings).output()?;
    Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
}

#[test]
fn mapped_names_and_ranges_of_addresses_work_as_in_kafka() -> Result<()> {
    let (nodes, clients) = (Authority::new()?, Authority::new()?);
    let cluster = with_identity(one_broker(), &nodes.issue("node")?)
        .set("tls.client_ca", clients.root())
        .set("tls.peer_ca", nodes.root())
        .set("security.principal_mapping_rules", "RULE:^CN=(boss|truck),O=(.*)$/$1@$2/L")
        .set("security.super_users", "User:boss@depot")
        .start()?;
    let (boss, truck) = (clients.issue("boss")?, clients.issue("truck")?);
    let java = |identity, line: &str| java(&cluster, &nodes, identity, line);
    java(&boss, "TopicCommand --create --topic scans")?;
    let change = |verb, permission, range| {
        let whom = format!("--{permission}-principal User:truck@depot --{permission}-host {range}");
        java(&boss, &format!("AclCommand --{verb} --force {whom} --operation Read --topic scans"))
    };
    let may_see = || java(&truck, "TopicCommand --list").map(|it| it.contains("scans"));

    change("add", "allow", "10.0.0.0/8")?;
    assert!(!may_see()?);
    change("add", "allow", "127.0.0.0/8")?;
    assert!(may_see()?);
    assert!(java(&boss, "AclCommand --list")?.contains("host=127.0.0.0/8"));
    change("remove", "allow", "127.0.0.0/8")?;
    assert!(!may_see()?);
    assert!(!is_let_in(kcat(&cluster, &nodes, Some(&clients.issue("van")?))));
    cluster.finish()
}

#[test]
fn a_client_is_who_its_certificate_says_if_our_authority_has_signed_it() -> Result<()> {
    let (nodes, clients, foreign) = (Authority::new()?, Authority::new()?, Authority::new()?);
    let shape = with_identity(one_broker(), &nodes.issue("node")?)
        .set("tls.client_ca", clients.root())
        .set("security.super_users", r#"["User:CN=boss,O=Depot"]"#);
    let shared = shape.clone().set("tls.peer_ca", clients.root()).start().err();
    assert!(format!("{shared:?}").contains("clients could join as nodes"), "{shared:?}");
    let cluster = shape.set("tls.peer_ca", nodes.root()).start()?;
    let (boss, truck, forger) =
        (clients.issue("boss")?, clients.issue("truck")?, foreign.issue("boss")?);

    let (record, path) = ("parcel-17 ".repeat(50_000), cluster.dir().join("record"));
    fs::write(&path, &record)?;
    run(kcat(&cluster, &nodes, Some(&boss)).args(["-P", "-tscans"]).arg(path))?;
    let read = || {
        let mut kcat = kcat(&cluster, &nodes, Some(&truck));
        run(kcat.args(["-C", "-tscans", "-c1", "-f%s", "-m60"]))
    };
    let java = |identity, line| java(&cluster, &nodes, identity, line);
    assert!(format!("{:?}", read()).contains("Topic authorization failed"));
    assert!(java(&truck, "AclCommand --list")?.contains("ClusterAuthorizationException"));

    java(
        &boss,
        "AclCommand --add --allow-principal User:CN=truck,O=Depot --operation Read --topic scans",
    )?;
    assert!(read()? == record);
    assert!(java(&truck, "GetOffsetShell --topic scans")?.contains("scans:0:1"));

    assert!(!is_let_in(kcat(&cluster, &nodes, None)));
    assert!(!is_let_in(kcat(&cluster, &nodes, Some(&forger))));
    assert!(java(&forger, "GetOffsetShell --topic scans")?.contains("SslAuthenticationException"));
    cluster.finish()
}

#[test]
fn the_command_line_shows_a_certificate_or_a_password_to_both_ports() -> Result<()> {
    let (ours, foreign) = (Authority::new()?, Authority::new()?);
    let shape = with_identity(one_broker(), &ours.issue("node")?).set("tls.client_ca", ours.root());
    let locked = Locked::start(shape.set("security.super_users", r#"["CN=boss,O=Depot"]"#))?;
    let create = |topic: &str, trusted: &Authority, identity: String| {
        let mut command = hawser();
        command.args(["topic", "create", topic, "--bootstrap", locked.cluster.bootstrap()]);
        command.args(["--tls-ca", &trusted.root(), "--tls-certificate", &identity]);
        command
    };
    run(locked.hawser("admin", "topic create scans").args(["--tls-ca", &ours.root()]))?;
    run(&mut create("bills", &ours, ours.issue("boss")?))?;
    assert!(complaint_of(&mut create("maps", &ours, ours.issue("truck")?)).contains("CN=truck"));
    complaint_of(&mut create("maps", &ours, foreign.issue("boss")?));
    assert!(
        complaint_of(&mut create("maps", &foreign, ours.issue("boss")?)).contains("certificate")
    );
    assert!(complaint_of(&mut locked.hawser("admin", "topic list")).contains("--tls-ca"));
    locked.finish()
}

#[test]
fn a_refused_certificate_is_audited_at_both_ports() -> Result<()> {
    let (ours, foreign) = (Authority::new()?, Authority::new()?);
    let shape = with_identity(one_broker(), &ours.issue("node")?).set("tls.client_ca", ours.root());
    let locked = Locked::start(shape)?;
    let node = locked.cluster.node(1);
    let refusals = || node.log_text().matches("refusing a login: invalid peer certificate").count();
    for door in [["--http", &node.http], ["--bootstrap", locked.cluster.bootstrap()]] {
        let (before, mut status) = (refusals(), hawser());
        status.arg("status").args(door).args(["--tls-ca", &ours.root()]);
        complaint_of(status.args(["--tls-certificate", &foreign.issue("boss")?]));
        wait_until("an audit line", || refusals() > before)?;
    }
    locked.finish()
}

#[test]
fn a_node_needs_our_certificate_for_its_own_host_to_register() -> Result<()> {
    let (ours, foreign) = (Authority::new()?, Authority::new()?);
    let shape = with_identity(one_broker(), &ours.issue("node")?);
    let shape = shape.set("tls.peer_ca", ours.root());
    let mut cluster = shape.start()?;
    // The stranger trusts its own authority too, or it would not even start.
    let both = cluster.dir().join("both.pem");
    fs::write(&both, [fs::read(ours.root())?, fs::read(foreign.root())?].concat())?;
    let strangers = [
        (foreign.issue("stranger")?, 1001, "its TLS handshake failed"),
        (ours.issue_for_host("neighbour", "elsewhere.example")?, 1, "nodes cannot link with it"),
    ];
    for (stranger, refuser, reason) in strangers {
        cluster.kill(1)?;
        cluster.spawn_with(1, |command| {
            command.args(["certificate", "key"].map(|key| format!("--set=tls.{key}={stranger}")));
            command.arg(format!("--set=tls.peer_ca={}", both.display()));
        })?;
        wait_until(reason, || cluster.node(refuser).log_text().contains(reason))?;
        assert!(!cluster.node(1).is_ready());
    }
    cluster.wait_for_exit(1)?;
    cluster.finish()
}

#[test]
fn a_new_certificate_is_taken_up_without_a_restart_and_a_bad_one_is_not() -> Result<()> {
    let (old, new) = (Authority::new()?, Authority::new()?);
    let identity = old.issue("node")?;
    let cluster = with_identity(one_broker(), &identity).start()?;
    assert!(!is_let_in(kcat(&cluster, &new, None)));

    fs::write(&identity, "half a file")?;
    wait_until("a complaint", || cluster.node(1).log_text().contains("keeping the old"))?;
    wait_until("the old certificate", || is_let_in(kcat(&cluster, &old, None)))?;

    fs::copy(new.issue("node")?, &identity)?;
    wait_until("the new certificate", || is_let_in(kcat(&cluster, &new, None)))?;
    cluster.finish()
}
