//! Logins by token, against a real token server on loopback.

mod dialogue;
mod migration;

use std::io::Write;
use std::process::Command;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use hawser_harness::{Cluster, PATIENCE, retry_for, run, wait_until};
use hawser_protocol::kafka::messages::*;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use self::dialogue::Dialogue;
use crate::client::Connection;
use crate::shell::{command, feed};
use crate::{complaint_of, one_broker};

/// The life of the tokens that clients fetch for themselves. They fetch the next after four fifths of it.
const TOKEN_SECONDS: u64 = 30;

struct Issuer {
    server: Dialogue,
    url: String,
    node_secret: NamedTempFile,
}

impl Issuer {
    fn start() -> Result<Self> {
        let script = hawser_stock::token_issuer()?;
        let mut server =
            Dialogue::start(Command::new("node").arg(script).arg(TOKEN_SECONDS.to_string()))?;
        let node_secret = NamedTempFile::new()?;
        std::fs::write(&node_secret, "sixteen or more bytes")?;
        Ok(Self { url: server.hear()?, server, node_secret })
    }

    /// What a node needs beside the mechanism. The super user is `ops`.
    fn settings(&self) -> [(&'static str, String); 5] {
        [
            ("oauth.jwks_url", format!("{}/jwks", self.url)),
            ("oauth.issuer", self.url.clone()),
            ("oauth.audience", "hawser".to_owned()),
            ("security.super_users", "ops".to_owned()),
            ("security.node_secret_file", self.node_secret.path().display().to_string()),
        ]
    }

    fn start_cluster(&self) -> Result<Cluster> {
        let shape =
            one_broker().set("security.sasl", "OAUTHBEARER").set("process.log_level", "trace");
        let shape = shape
            .set("testing.memory_disks", "1ms")
            .set("controller.broker_session_timeout", "60s");
        self.settings().into_iter().fold(shape, |shape, (key, value)| shape.set(key, value)).start()
    }

    /// For `truck`, unless the claims say otherwise.
    fn token(&mut self, claims: Value) -> Result<String> {
        self.server.ask(claims)
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.server.child), signal)?)
    }
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs()
}

fn send_token(client: &mut Connection, token: &str) -> Result<()> {
    client.call(&SaslHandshakeRequest::default().with_mechanism("OAUTHBEARER".into()), 1)?;
    let message = format!("n,,\x01auth=Bearer {token}\x01\x01");
    client.send(&SaslAuthenticateRequest::default().with_auth_bytes(message.into()), 2)
}

fn show(client: &mut Connection, token: &str) -> Result<SaslAuthenticateResponse> {
    send_token(client, token)?;
    client.receive::<SaslAuthenticateRequest>(2)
}

fn is_served(client: &mut Connection) -> bool {
    client.call(&DescribeClusterRequest::default(), 0).is_ok()
}

fn log_in(cluster: &Cluster, token: &str) -> Result<Connection> {
    let mut client = Connection::to(cluster.bootstrap())?;
    let answer = show(&mut client, token)?;
    assert!(answer.error_code == 0 && is_served(&mut client), "{answer:?}");
    Ok(client)
}

#[track_caller]
fn expect_refusal(mut client: Connection, token: &str, reason: &str) {
    let answer = show(&mut client, token).unwrap();
    assert!(
        answer.error_message.as_ref().is_some_and(|it| it.contains(reason)),
        "{reason}: {answer:?}"
    );
    assert!(answer.error_code != 0 && !is_served(&mut client));
}

#[test]
fn an_expired_forged_or_foreign_token_is_refused() -> Result<()> {
    let (mut issuer, mut stranger) = (Issuer::start()?, Issuer::start()?);
    let cluster = issuer.start_cluster()?;
    let (good, boss) = (issuer.token(json!({}))?, issuer.token(json!({ "sub": "ops" }))?);
    let part = |token: &str, place| token.split('.').nth(place).unwrap().to_owned();
    let with_algorithm = |name: &str| {
        let header = String::from_utf8(BASE64.decode(part(&good, 0)).unwrap()).unwrap();
        format!("{}.{}.", BASE64.encode(header.replace("RS256", name)), part(&good, 1))
    };
    let strangers = stranger.token(json!({ "iss": issuer.url }))?;

    for (token, reason) in [
        (issuer.token(json!({ "exp": now() - 1 }))?, "expired"),
        (issuer.token(json!({ "exp": 0 }))?, "expired"),
        (issuer.token(json!({ "nbf": now() + 3000 }))?, "not valid yet"),
        (issuer.token(json!({ "iss": stranger.url }))?, "oauth.issuer"),
        (issuer.token(json!({ "iss": [stranger.url, issuer.url] }))?, "oauth.issuer"),
        (issuer.token(json!({ "aud": ["payroll", "mail"] }))?, "oauth.audience"),
        (issuer.token(json!({ "aud": null }))?, "lacks"),
        (issuer.token(json!({ "iss": null }))?, "lacks"),
        (issuer.token(json!({ "exp": null }))?, "lacks"),
        (issuer.token(json!({ "sub": "" }))?, "lacks"),
        ([part(&good, 0), part(&boss, 1), part(&good, 2)].join("."), "not signed"),
        ([part(&good, 0), part(&strangers, 1), part(&strangers, 2)].join("."), "not signed"),
        (strangers, "not signed"),
        (with_algorithm("HS256") + &part(&good, 2), "not signed"),
        (with_algorithm("none"), "not a signed JWT"),
        ("diesel".to_owned(), "not a signed JWT"),
    ] {
        expect_refusal(Connection::to(cluster.bootstrap())?, &token, reason);
    }

    log_in(
        &cluster,
        &issuer.token(json!({ "aud": ["mail", "hawser"], "groups": "g".repeat(20_000) }))?,
    )?;
    let with = |token: &str, words: &str| {
        feed(command(&cluster, words).arg("--token-file=/dev/stdin"), token)
    };
    with(&boss, "topic create scans")?;
    assert!(format!("{:?}", with(&good, "topic create bills")).contains("truck"));
    assert!(
        complaint_of(command(&cluster, "status --user ops").env("HAWSER_PASSWORD", "x"))
            .contains("a token")
    );
    assert!(
        run(&mut command(&cluster, "status")).is_err() && cluster.node(1).get("/metrics").is_err()
    );
    assert!(!cluster.node(1).log_text().contains(&part(&good, 2)), "a token was logged");
    cluster.finish()
}

#[test]
fn a_token_that_names_no_key_is_taken_as_soon_as_the_issuer_lists_its_key() -> Result<()> {
    let mut issuer = Issuer::start()?;
    let cluster = issuer.start_cluster()?;
    let old = issuer.token(json!({ "nameless": true }))?;
    log_in(&cluster, &old)?;

    issuer.server.ask(json!({ "rotate": "RS256" }))?;

    log_in(&cluster, &issuer.token(json!({ "nameless": true }))?)?;
    expect_refusal(Connection::to(cluster.bootstrap())?, &old, "not signed");
    cluster.finish()
}

#[test]
fn a_login_ends_with_its_token_unless_the_same_user_shows_another() -> Result<()> {
    let mut issuer = Issuer::start()?;
    let cluster = issuer.start_cluster()?;
    let lasting = issuer.token(json!({ "exp": now() + 1_000_000 }))?;
    expect_refusal(
        log_in(&cluster, &lasting)?,
        &issuer.token(json!({ "sub": "ops" }))?,
        "another user",
    );
    let expiry = now() + 15;
    let brief = issuer.token(json!({ "exp": expiry }))?;
    let [mut lazy, mut early, mut late, stale] =
        [(); 4].map(|()| log_in(&cluster, &brief).unwrap());

    assert!((1..=15_000).contains(&show(&mut lazy, &brief)?.session_lifetime_ms));
    assert_eq!(show(&mut early, &lasting)?.session_lifetime_ms, 3_600_000);
    wait_until("the token to expire", || !is_served(&mut lazy))?;

    assert!(now() >= expiry, "the connection was closed too soon");
    assert_eq!(show(&mut late, &lasting)?.error_code, 0);
    assert!(is_served(&mut early) && is_served(&mut late));
    expect_refusal(stale, &brief, "expired");
    cluster.finish()
}

#[test]
fn keys_are_rotated_without_a_restart_and_an_issuer_that_hangs_holds_up_only_unknown_ones()
-> Result<()> {
    let mut issuer = Issuer::start()?;
    let mut cluster = issuer.start_cluster()?;
    let old = issuer.token(json!({}))?;
    log_in(&cluster, &old)?;
    issuer.server.ask(json!({ "rotate": "ES256" }))?;
    let new = issuer.token(json!({}))?;

    issuer.signal(Signal::STOP)?;
    let mut waiting = [(); 50].map(|()| Connection::to(cluster.bootstrap()).unwrap());
    waiting.iter_mut().try_for_each(|client| send_token(client, &new))?;
    let mut known = log_in(&cluster, &old)?;
    for mut client in waiting {
        assert!(
            client.receive::<SaslAuthenticateRequest>(2).is_err(),
            "it must be free to try again"
        );
    }
    log_in(&cluster, &old)?;
    assert!(is_served(&mut known));

    issuer.signal(Signal::CONT)?;
    retry_for(PATIENCE, || log_in(&cluster, &new))?;
    expect_refusal(Connection::to(cluster.bootstrap())?, &old, "not signed");

    issuer.signal(Signal::STOP)?;
    cluster.terminate(1)?;
    cluster.restart(1)?;
    cluster.finish()
}

#[test]
fn kafkajs_tries_again_at_a_broker_that_has_no_keys_yet() -> Result<()> {
    const SCRIPT: &str = "
        const [broker, value] = process.argv.slice(1)
        const sasl = { mechanism: 'oauthbearer', oauthBearerProvider: async () => ({ value }) }
        new (require('kafkajs').Kafka)({ brokers: [broker], sasl })
            .admin({ retry: { retries: 1 } }).connect()
            .catch(error => console.log(error.name)).finally(() => process.exit())";
    let mut issuer = Issuer::start()?;
    let (mut cluster, token) = (issuer.start_cluster()?, issuer.token(json!({}))?);
    issuer.signal(Signal::STOP)?;
    cluster.terminate(1)?;
    cluster.restart(1)?;

    let mut node = Command::new("node");
    node.env("NODE_PATH", hawser_stock::node_path()?).args(["-e", SCRIPT]);
    let said = run(node.arg(cluster.bootstrap()).arg(token))?;

    assert!(said.contains("KafkaJSNumberOfRetriesExceeded"), "it gave up: {said}");
    cluster.finish()
}

#[test]
fn a_broker_that_can_admit_no_client_takes_no_leader_back() -> Result<()> {
    let mut issuer = Issuer::start()?;
    let shape = Cluster::builder().controllers(1).set("security.sasl", "OAUTHBEARER");
    let shape = shape.set("controller.leader_rebalance_delay", "2s");
    let mut cluster =
        issuer.settings().into_iter().fold(shape, |it, (key, value)| it.set(key, value)).start()?;
    let mut ops = Connection::to(cluster.node(2).kafka.as_ref().unwrap())?;
    let token = issuer.token(json!({ "sub": "ops", "exp": now() + 600 }))?;
    show(&mut ops, &token)?;
    let topic =
        create_topics_request::CreatableTopic::default().with_name(TopicName("scans".into()));
    let topics = vec![topic.with_num_partitions(3).with_replication_factor(3)];
    ops.call(&CreateTopicsRequest::default().with_topics(topics), 7)?;

    issuer.signal(Signal::STOP)?;
    cluster.terminate(1)?;
    cluster.restart(1)?;

    let mut leads = || {
        let listed = ops.call(&MetadataRequest::default().with_topics(None), 12).unwrap().topics;
        listed.iter().flat_map(|it| &it.partitions).any(|it| it.leader_id == 1)
    };
    assert!(wait_until("its leaders' return", &mut leads).is_err(), "it leads");
    let mut file = NamedTempFile::new()?;
    file.write_all(token.as_bytes())?;
    let status = |words| {
        let mut status = command(&cluster, words);
        status.env("HAWSER_BOOTSTRAP", cluster.node(2).kafka.as_ref().unwrap());
        status.arg("--token-file").arg(file.path()).output()
    };
    let said = String::from_utf8(status("status")?.stdout)?;
    assert!(said.starts_with("DEGRADED") && said.contains("admit no token: 1."), "{said}");
    let said = String::from_utf8(status("may-stop 2")?.stdout)?;
    assert!(said.starts_with("Do not stop") && said.contains("cannot get: 1"), "{said}");

    issuer.signal(Signal::CONT)?;
    wait_until("its leaders' return", leads)?;
    assert!(status("status --wait 1m")?.status.success());
    Ok(())
}

/// About one exit in twenty aborted, when a thread was beginning its first handshake.
#[test]
fn a_node_exits_cleanly_while_it_begins_to_fetch_keys() -> Result<()> {
    let (authority, folder) = (hawser_harness::Authority::new()?, tempfile::tempdir()?);
    let issuer = std::net::TcpListener::bind("127.0.0.1:0")?;
    let (port, own, root) =
        (issuer.local_addr()?.port(), authority.issue("node")?, authority.root());
    let settings = format!(
        "cluster = 'depot'
         id = 1
         roles = ['broker', 'controller']
         disks = ['disk']
         controllers = ['1@127.0.0.1:9093']
         tls = {{ certificate = '{own}', peer_ca = '{root}' }}
         security = {{ sasl = 'OAUTHBEARER', super_users = 'ops' }}
         oauth = {{ jwks_url = 'https://localhost:{port}', jwks_ca = '{root}', issuer = 'i', audience = 'a' }}"
    );
    std::fs::create_dir(folder.path().join("disk"))?;
    std::fs::write(folder.path().join("node.toml"), settings)?;
    let mut check = crate::hawser();
    check.args(["node", "--config=node.toml", "--check"]).current_dir(&folder);
    (0..100).try_for_each(|_| run(&mut check).map(drop))
}
