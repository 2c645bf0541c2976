//! What the log says of changes and denials.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_harness::{run, wait_until};
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::*;
use serde_json::Value;

use super::{Locked, http, name, one_broker, password, scan, with};
use crate::client::Connection;

/// How long a node waits for its standard error.
const MOST_WAIT: Duration = Duration::from_millis(250);

fn start() -> Result<Locked> {
    let locked = Locked::with_truck(one_broker().set("process.log_json", true))?;
    run(&mut locked.hawser("admin", "config set process.log_level=error"))?;
    Ok(locked)
}

/// The messages of one kind about one user.
fn messages(locked: &Locked, kind: &str, user: &str) -> Vec<String> {
    let logs = Vec::from_iter(locked.cluster.nodes().iter().map(|it| it.log_text()));
    let whole = logs.iter().flat_map(|it| it.split_inclusive('\n')).filter(|it| it.ends_with('\n'));
    let lines = whole.map(|it| serde_json::from_str::<Value>(it).expect("each line is JSON"));
    let wanted = lines.filter(|it| it["audit"] == kind && it["user"] == user);
    wanted.map(|it| it["message"].as_str().unwrap().to_owned()).collect()
}

fn expect(locked: &Locked, kind: &str, user: &str, words: &str) -> Result<()> {
    wait_until(words, || messages(locked, kind, user).iter().any(|it| it.contains(words)))
}

#[test]
fn changes_are_logged_with_their_author_at_any_level_and_without_secrets() -> Result<()> {
    let locked = start()?;
    let changes = [
        ("topic create bills --partitions 1", r#"create the topic "bills""#),
        (
            "topic settings bills --set retention.ms=5",
            r#"retention.ms of the topic "bills" to "5""#,
        ),
        ("topic delete bills", r#"delete the topic "bills""#),
        ("config set num.partitions=2", r#"set num.partitions of the cluster to "2""#),
        ("quota set --for-user van request_rate=9", r#"request_rate to 9 for {"user": "van"}"#),
        ("user delete truck", r#"password of "truck""#),
        ("rebalance", "Rebalance"),
    ];
    run(&mut locked.hawser("admin", "config set log.retention.ms=77 --plan"))?;
    for (words, logged) in changes {
        run(&mut locked.hawser("admin", words))?;
        expect(&locked, "change", "admin", logged)?;
    }
    assert!(!messages(&locked, "change", "admin").concat().contains("log.retention.ms"));
    for words in ["config set", "topic settings scans --set", "topic create keys --set"] {
        let words = format!("{words} ssl.key.password={}", password("of-a-key"));
        assert!(run(&mut locked.hawser("admin", &words)).is_err());
    }
    wait_until("three refusals", || messages(&locked, "refusal", "admin").len() == 3)?;

    let mut admin = locked.log_in("admin")?;
    let topic = with!(MetadataRequestTopic { name: Some(name("used")) });
    admin.call(&with!(MetadataRequest { topics: Some(vec![topic]) }), 12)?;
    expect(&locked, "change", "admin", r#"create the topic "used""#)?;
    let groups = vec![name(&"ü".repeat(15_000)), name("a\"\n\"van\" asks")];
    admin.call(&with!(DeleteGroupsRequest { groups_names: groups }), 2)?;
    expect(&locked, "change", "admin", r#"delete the group "a\"\n\"van\" asks""#)?;
    assert!(messages(&locked, "change", "admin").iter().all(|it| it.len() < 1100));
    locked.finish()
}

#[test]
fn a_flood_of_denials_is_counted_and_hides_nobody_elses() -> Result<()> {
    const DENIED: usize = 5000;
    let locked = start()?;
    locked.log_in("admin")?.add_user("van")?;
    let groups = (0..DENIED).map(|number| name(&number.to_string())).collect();
    locked.log_in("truck")?.call(&with!(DescribeGroupsRequest { groups: groups }), 5)?;

    locked.log_in("van")?.call(&scan(), 9)?;
    expect(&locked, "denial", "van", r#"127.0.0.1 lacks the right to Write on the topic "scans""#)?;
    assert!(run(&mut locked.hawser("van", "config set num.partitions=2")).is_err());
    expect(&locked, "denial", "van", "AlterConfigs on the cluster")?;
    assert!(locked.log_in("stranger").is_err());
    expect(&locked, "denial", "", "refusing a login")?;

    let logged = || messages(&locked, "denial", "truck").len();
    wait_until("each denial to be logged or counted", || {
        let counts = messages(&locked, "overflow", "truck");
        let counts =
            counts.iter().map(|it| it.split(' ').next().unwrap().parse::<usize>().unwrap());
        logged() + counts.sum::<usize>() == DENIED
    })?;
    assert!((50..=150).contains(&logged()));
    locked.finish()
}

#[test]
fn denials_that_no_acl_of_the_broker_makes_are_logged_too() -> Result<()> {
    let locked = start()?;
    run(&mut locked.hawser("admin", "acl add truck describe,describe-configs,alter --cluster"))?;
    expect(&locked, "decision", "", r#"add the ACL Allow "truck" Alter"#)?;

    assert!(run(&mut locked.hawser("truck", "restore bills")).is_err());
    expect(&locked, "denial", "truck", "only a super user may restore")?;
    http::answer(locked.cluster.node(1), "POST /fault {}", &["origin: http://evil.example"]);
    expect(&locked, "denial", "", "another web page")?;
    locked.finish()
}

#[test]
fn a_reset_of_offsets_is_logged() -> Result<()> {
    let locked = start()?;
    run(&mut locked.hawser("admin", "group reset billing --topic scans --to 0"))?;
    expect(&locked, "commit", "admin", r#"of the group "billing" to {("scans", 0): 0}"#)?;
    locked.finish()
}

#[test]
fn a_node_that_stops_says_how_many_denials_it_has_left_out() -> Result<()> {
    let locked = start()?;
    let groups = (0..1000).map(|number| name(&number.to_string())).collect();
    locked.log_in("truck")?.call(&with!(DescribeGroupsRequest { groups: groups }), 5)?;

    locked.cluster.terminate(1)?;

    let counts = messages(&locked, "overflow", "truck");
    let counts = counts.iter().map(|it| it.split(' ').next().unwrap().parse::<usize>().unwrap());
    assert_eq!(messages(&locked, "denial", "truck").len() + counts.sum::<usize>(), 1000);
    locked.finish()
}

#[test]
fn a_kill_takes_no_line_of_what_was_answered_and_hides_no_flood() -> Result<()> {
    let mut locked = start()?;
    locked.cluster.terminate(1).and_then(|()| locked.cluster.restart(1))?;
    let groups = (0..60).map(|number| name(&number.to_string())).collect();
    let began = Instant::now();
    locked.log_in("truck")?.call(&with!(DescribeGroupsRequest { groups: groups }), 5)?;
    let has_stalled = began.elapsed() >= MOST_WAIT;

    locked.cluster.kill(1)?;

    let [lines, counts] = ["denial", "overflow"].map(|it| messages(&locked, it, "truck").len());
    assert!(has_stalled || lines == 60 || (lines >= 50 && counts > 0), "{lines} and {counts}");
    Ok(())
}

#[test]
fn a_denial_waits_a_little_for_a_standard_error_that_is_full() -> Result<()> {
    let mut locked = Locked::with_truck(one_broker())?;
    let (mut log, _unread) = UnixStream::pair()?;
    log.set_nonblocking(true)?;
    while log.write(&[0; 1000]).is_ok() {}
    log.set_nonblocking(false)?;
    locked.cluster.terminate(1)?;
    locked.cluster.spawn_with(1, |node| _ = node.stderr(OwnedFd::from(log)))?;
    wait_until("a login", || locked.log_in("truck").is_ok())?;

    let (mut truck, began) = (locked.log_in("truck")?, Instant::now());
    truck.call(&with!(DescribeGroupsRequest { groups: vec![name("billing")] }), 5)?;

    assert!(began.elapsed() >= MOST_WAIT, "it was answered while a kill would have lost its line");
    locked.cluster.kill(1)
}

#[test]
fn a_denied_change_of_a_mirror_is_logged() -> Result<()> {
    let locked = start()?;
    let request = r#"POST /admin {"Mirror":["east",{"Reopen":{"run":1}}]}"#;
    let truck = http::login("truck", &password("truck"));

    assert_eq!(http::status(locked.cluster.node(1), request, &[&truck]), 403);

    expect(&locked, "denial", "truck", "takes a super user")?;
    locked.finish()
}

#[test]
fn a_flood_of_refused_logins_hides_no_other_users() -> Result<()> {
    let locked = start()?;
    let guess = |user| {
        let login = http::login(user, "a guess");
        assert_eq!(http::status(locked.cluster.node(1), "GET /", &[&login]), 401);
    };
    let babble = || {
        let mut stranger = Connection::to(locked.cluster.node(1).kafka.as_ref().unwrap())?;
        stranger.call(&with!(SaslHandshakeRequest { mechanism: name("PLAIN") }), 1)?;
        stranger.call(&with!(SaslAuthenticateRequest { auth_bytes: "babble".into() }), 2)
    };
    for _ in 0..3 {
        std::thread::scope(|threads| {
            for _ in 0..10 {
                threads.spawn(|| (0..6).for_each(|_| assert_ne!(babble().unwrap().error_code, 0)));
            }
        });
        ["admin", "truck"].into_iter().for_each(guess);
    }

    let counts = || ["admin", "truck"].map(|user| messages(&locked, "denial", user).len());
    wait_until("each guess", || counts() == [3, 3])?;
    expect(&locked, "overflow", "", "logins")?;
    locked.finish()
}
