//! TLS, as stock clients and other nodes meet it.

use std::fs;
use std::process::Command;

use anyhow::Result;
use hawser_harness::{Builder, Cluster, wait_until};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tempfile::TempDir;

use crate::one_broker;

struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    dir: TempDir,
}

impl Authority {
    fn new() -> Result<Self> {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(rcgen::DnType::CommonName, "authority");
        let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate()?)?;
        let authority = Self { issuer, dir: tempfile::tempdir()? };
        fs::write(authority.root(), authority.issuer.pem())?;
        Ok(authority)
    }

    fn root(&self) -> String {
        self.dir.path().join("root.pem").display().to_string()
    }

    /// One file, with the key and then the certificate.
    fn issue(&self, name: &str) -> Result<String> {
        let key = KeyPair::generate()?;
        let certificate =
            CertificateParams::new(["127.0.0.1".into()])?.signed_by(&key, &self.issuer)?;
        let path = self.dir.path().join(name);
        fs::write(&path, key.serialize_pem() + &certificate.pem())?;
        Ok(path.display().to_string())
    }
}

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

/// What Kafka's own tool prints of the topic's end offsets.
fn java_offsets(cluster: &Cluster, trusted: &Authority, identity: &str) -> Result<String> {
    let settings = cluster.dir().join("client.properties");
    let lines = [
        "security.protocol=SSL".to_owned(),
        format!("ssl.truststore.type=PEM\nssl.truststore.location={}", trusted.root()),
        format!("ssl.keystore.type=PEM\nssl.keystore.location={identity}"),
    ];
    fs::write(&settings, lines.join("\n"))?;
    let mut java = Command::new("java");
    java.arg("-cp").arg(hawser_stock::kafka_class_path()?);
    java.args(["org.apache.kafka.tools.GetOffsetShell", "--topic", "scans", "--bootstrap-server"]);
    let output = java.arg(cluster.bootstrap()).arg("--command-config").arg(settings).output()?;
    Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
}

#[test]
fn only_holders_of_our_certificates_are_served_as_clients_or_as_nodes() -> Result<()> {
    let (ours, foreign) = (Authority::new()?, Authority::new()?);
    let shape = with_identity(Cluster::builder(), &ours.issue("node")?);
    let secret = ours.dir.path().join("secret");
    fs::write(&secret, "sixteen or more bytes")?;
    let shape = shape
        .set("security.node_secret_file", secret.display())
        .set("security.super_users", "CN=rcgen self signed cert");
    let mut cluster =
        shape.set("tls.client_ca", ours.root()).set("tls.peer_ca", ours.root()).start()?;
    let (friend, stranger) = (ours.issue("client")?, foreign.issue("stranger")?);

    let (record, path) = ("parcel-17 ".repeat(50_000), cluster.dir().join("record"));
    fs::write(&path, &record)?;
    assert!(
        kcat(&cluster, &ours, Some(&friend)).args(["-P", "-tscans"]).arg(path).status()?.success()
    );
    let read =
        kcat(&cluster, &ours, Some(&friend)).args(["-C", "-tscans", "-c1", "-f%s"]).output()?;
    assert!(read.stdout == record.as_bytes());
    assert!(java_offsets(&cluster, &ours, &friend)?.contains("scans:0:1"));

    assert!(!is_let_in(kcat(&cluster, &ours, None)));
    assert!(!is_let_in(kcat(&cluster, &ours, Some(&stranger))));
    assert!(java_offsets(&cluster, &ours, &stranger)?.contains("SslAuthenticationException"));

    cluster.kill(3)?;
    let identity =
        [format!("--set=tls.certificate={stranger}"), format!("--set=tls.key={stranger}")];
    cluster.spawn_with(3, |command| {
        command.args(identity);
    })?;
    let is_refused =
        || cluster.controllers().any(|node| node.log_text().contains("refusing a link"));
    wait_until("the stranger to be refused", is_refused)?;
    assert!(!cluster.node(3).is_ready());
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
