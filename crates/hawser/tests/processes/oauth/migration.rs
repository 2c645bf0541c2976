//! The steps of docs/security.md for securing a cluster that is in use.

use std::process::Command;

use anyhow::Result;
use hawser_harness::{Authority, Cluster, PATIENCE, Ports, retry_for, wait_for};
use serde_json::json;

use super::{Dialogue, Issuer};
use crate::listeners::restart_with;
use crate::shell::{command, feed, say};

/// A stock producer that never pauses.
struct Writer {
    name: String,
    program: Dialogue,
}

impl Writer {
    /// One of Java's and one of librdkafka's, each with a setting on each line.
    fn start_both(era: &str, bootstrap: &str, settings: [String; 2]) -> Result<Vec<Self>> {
        let sources = hawser_stock::root().join("crates/hawser/tests/processes/oauth");
        let (mut java, mut python) = (hawser_stock::java()?, Command::new("python3"));
        let endpoint = settings[0].lines().find_map(|it| it.split_once("token.endpoint.url="));
        java.args(
            endpoint
                .map(|(_, url)| format!("-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls={url}")),
        );
        java.arg("-XX:TieredStopAtLevel=1").arg("Writer");
        python.env("PYTHONPATH", hawser_stock::python_path()?).arg(sources.join("writer.py"));
        let both = [("java", java), ("librdkafka", python)].into_iter().zip(settings);
        let started = both.map(|((client, mut command), settings)| {
            let name = format!("{era}-{client}");
            command.arg(&name).arg(format!("bootstrap.servers={bootstrap}")).args(settings.lines());
            let mut writer = Self { name, program: Dialogue::start(&mut command)? };
            writer.await_progress().map(|()| writer)
        });
        started.collect()
    }

    /// Writes acknowledged, writes failed, and logins renewed.
    fn counts(&mut self, order: &str) -> [u64; 3] {
        let counts: [u64; 3] = serde_json::from_str(&self.program.ask(order).unwrap()).unwrap();
        assert_eq!(counts[1], 0, "writes of {} have failed", self.name);
        counts
    }

    fn await_progress(&mut self) -> Result<()> {
        let [before, ..] = self.counts("");
        wait_for("more writes", 2 * PATIENCE, || (self.counts("")[0] > before + 100).then_some(()))
    }

    /// Returns every record that it has written.
    fn stop(mut self) -> impl Iterator<Item = String> {
        (0..self.counts("stop")[0]).map(move |number| format!("{}-{number}", self.name))
    }
}

#[test]
fn a_loaded_cluster_moves_to_tls_and_oauth_without_a_failed_write() -> Result<()> {
    let (mut issuer, authority, ports) = (Issuer::start()?, Authority::new()?, Ports::reserve(3)?);
    let (certificate, root) = (authority.issue("node")?, authority.root());
    let secure = |id: u32| format!("127.0.0.1:{}", u32::from(ports.base()) + id % 3);
    let (bootstrap, boss) =
        ([1, 2, 3].map(secure).join(","), issuer.token(json!({ "sub": "ops" }))?);
    let as_boss = |cluster: &Cluster, words: &str| {
        let options = ["--bootstrap", &bootstrap, "--tls-ca", &root, "--token-file", "/dev/stdin"];
        feed(command(cluster, words).args(options), &boss)
    };
    let roll = |cluster: &mut Cluster,
                writers: &mut [Writer],
                more: &str,
                ask: &dyn Fn(&Cluster, &str) -> Result<String>| {
        for id in Vec::from_iter(cluster.nodes().iter().map(|it| it.id)) {
            let mut settings =
                Vec::from(issuer.settings().map(|(key, value)| format!("{key}={value}")));
            let table = format!(
                "listen = '{}', sasl = 'OAUTHBEARER', tls.certificate = '{certificate}'",
                secure(id)
            );
            settings.push(format!("listeners.secure={{ {table} }}"));
            settings.extend(more.lines().map(str::to_owned));
            restart_with(cluster, id, &settings)?;
            writers.iter_mut().try_for_each(Writer::await_progress)?;
            ask(cluster, "status --wait 2m")?;
        }
        anyhow::Ok(())
    };
    let mut cluster = Cluster::builder().brokers(3).controllers(3).start()?;
    say(&cluster, "topic create scans --partitions 6")?;
    say(&cluster, "status --wait 2m")?;
    let mut old = Writer::start_both("open", cluster.bootstrap(), Default::default())?;

    say(&cluster, "acl add ANONYMOUS all --topic * --group * --transactional-id *")?;
    say(&cluster, "acl add ANONYMOUS describe --cluster")?;
    roll(
        &mut cluster,
        &mut old,
        "security.allow_unauthenticated=true\nsecurity.node_secret_optional=true",
        &say,
    )?;

    retry_for(PATIENCE, || as_boss(&cluster, "acl add truck write --topic scans"))?;
    let common = format!(
        "security.protocol=SASL_SSL\nsasl.mechanism=OAUTHBEARER\nsasl.oauthbearer.token.endpoint.url={}/token\n",
        issuer.url
    );
    let package = "org.apache.kafka.common.security.oauthbearer";
    let for_java = format!(
        "{common}ssl.truststore.type=PEM\nssl.truststore.location={root}\n\
         sasl.login.callback.handler.class={package}.OAuthBearerLoginCallbackHandler\n\
         sasl.jaas.config={package}.OAuthBearerLoginModule required;\n\
         sasl.oauthbearer.client.credentials.client.id=truck\n\
         sasl.oauthbearer.client.credentials.client.secret=diesel\n\
         sasl.login.refresh.window.factor=0.5"
    );
    let for_librdkafka = format!(
        "{common}ssl.ca.location={root}\nsasl.oauthbearer.method=oidc\n\
         sasl.oauthbearer.client.id=truck\nsasl.oauthbearer.client.secret=diesel"
    );
    let mut new = Writer::start_both("secure", &bootstrap, [for_java, for_librdkafka])?;
    let mut written = Vec::from_iter(old.into_iter().flat_map(Writer::stop));

    let closed =
        format!("security.sasl=OAUTHBEARER\ntls.certificate={certificate}\ntls.peer_ca={root}");
    roll(&mut cluster, &mut new, &format!("{closed}\ntls.peer_ca_optional=true"), &as_boss)?;
    roll(&mut cluster, &mut new, &closed, &as_boss)?;
    for writer in &mut new {
        wait_for("a renewed login", 3 * PATIENCE, || (writer.counts("")[2] > 0).then_some(()))?;
        writer.await_progress()?;
    }
    written.extend(new.into_iter().flat_map(Writer::stop));

    assert!(say(&cluster, "topic list").is_err(), "the old listener is still open");
    let read = as_boss(&cluster, "consume scans --until end --json")?;
    let value = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["value"].take();
    let mut read = Vec::from_iter(read.lines().map(|it| value(it).as_str().unwrap().to_owned()));
    read.sort();
    written.sort();
    assert!(read == written, "{} records were written, and {} read", written.len(), read.len());
    cluster.finish()
}
