//! The HTTP interface, as users, strangers and other web pages meet it.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use hawser_harness::{Node, wait_until};
use hawser_model::metadata::Operation::*;

use super::{Locked, on_cluster, on_group, on_topic, one_broker, password};

/// `line` is a method, a path and perhaps a body.
pub fn answer(node: &Node, line: &str, headers: &[&str]) -> String {
    let (method, rest) = line.split_once(' ').unwrap();
    let (path, body) = rest.split_once(' ').unwrap_or((rest, ""));
    let mut request = format!("{method} {path} HTTP/1.0\r\n");
    let length = format!("content-length: {}", body.len());
    for header in headers.iter().chain([&"content-type: application/json", &length.as_str()]) {
        request += &format!("{header}\r\n");
    }
    let mut stream = TcpStream::connect(&node.http).unwrap();
    stream.write_all(format!("{request}\r\n{body}").as_bytes()).unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    answer
}

pub fn status(node: &Node, line: &str, headers: &[&str]) -> u16 {
    answer(node, line, headers).split(' ').nth(1).unwrap().parse().unwrap()
}

pub fn login(user: &str, password: &str) -> String {
    format!("authorization: Basic {}", BASE64_STANDARD.encode(format!("{user}:{password}")))
}

const READS: [&str; 3] = ["GET /", "GET /metrics", r#"POST /admin "Status""#];
const WRITES: [&str; 4] = [
    r#"POST /admin {"Operate":{"operations":[],"dry_run":false}}"#,
    r#"POST /disks {"path":"relative"}"#,
    "POST /fault {}",
    "POST /fault/power-cut null",
];

#[test]
fn it_takes_the_same_users_and_rights_as_the_kafka_port() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let (broker, controller) = (locked.cluster.node(1), locked.cluster.node(1001));
    let (truck, guess) = (login("truck", &password("truck")), login("admin", "hush-guess"));
    assert_eq!(["GET /health", "GET /ready"].map(|line| status(broker, line, &[])), [200; 2]);
    assert!(answer(broker, "GET /", &[]).contains("www-authenticate: Basic"));
    for line in READS.iter().chain(&WRITES).chain([&"GET /a/route/of/tomorrow"]) {
        let statuses =
            [&[][..], &[&*guess], &[&*truck]].map(|headers| status(broker, line, headers));
        assert_eq!(statuses, [401, 401, 403], "{line}");
    }

    let mut admin = locked.log_in("admin")?;
    admin.set_acls(&[on_cluster(Describe)], &[])?;
    assert_eq!(READS.map(|line| status(broker, line, &[&truck])), [200; 3]);
    assert_eq!(WRITES.map(|line| status(broker, line, &[&truck])), [403; 4]);
    wait_until("the controller", || status(controller, "GET /metrics", &[&truck]) == 200)?;

    admin.set_acls(&[on_cluster(Alter)], &[])?;
    assert!(!WRITES.map(|line| status(broker, line, &[&truck])).contains(&403));
    let deletion = r#"POST /admin {"DeleteTopics":[1]}"#;
    assert!(answer(broker, deletion, &[&truck]).contains("lacks the right to Delete"));
    locked.finish()
}

#[test]
fn a_deleted_user_cannot_finish_a_request_whose_body_it_held_back() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let mut admin = locked.log_in("admin")?;
    admin.set_acls(&[on_topic(All, "scans")], &[])?;
    let (body, truck) = (r#"{"DeleteTopics":[1]}"#, login("truck", &password("truck")));
    let mut stream = TcpStream::connect(&locked.cluster.node(1).http)?;
    let headers = "content-type: application/json\r\nexpect: 100-continue\r\nconnection: close";
    let length = body.len();
    write!(
        stream,
        "POST /admin HTTP/1.1\r\n{truck}\r\n{headers}\r\ncontent-length: {length}\r\n\r\n"
    )?;
    let mut go_on = *b"HTTP/1.1 100 Continue\r\n\r\n";
    stream.read_exact(&mut go_on)?;
    assert!(go_on.starts_with(b"HTTP/1.1 100"), "the login has been accepted");

    admin.delete_user("truck")?;
    wait_until("the deletion", || locked.log_in("truck").is_err())?;
    stream.write_all(body.as_bytes())?;

    let answer = std::io::read_to_string(stream)?;
    assert!(answer.starts_with("HTTP/1.1 401"), "{answer}");
    locked.finish()
}

#[test]
fn even_without_users_it_is_closed_to_other_web_pages() -> Result<()> {
    let cluster = one_broker().set("security.http_hosts", "depot.example").start()?;
    let node = cluster.node(1);
    for line in READS {
        assert_eq!(status(node, line, &["host: depot.example"]), 200);
        assert_eq!(status(node, line, &["host: evil.example"]), 403);
        assert!(answer(node, line, &[]).contains("x-frame-options: DENY"));
    }
    for line in WRITES {
        assert_eq!(status(node, line, &["host: localhost", "origin: http://evil.example"]), 403);
    }
    cluster.finish()
}

#[test]
fn a_node_that_is_out_of_touch_serves_only_the_admin_until_it_is_in_touch_again() -> Result<()> {
    let locked = Locked::with_truck(one_broker().brokers(3).controllers(3))?;
    locked.log_in("admin")?.set_acls(&[on_cluster(Describe)], &[])?;
    let [truck, admin] = ["truck", "admin"].map(|user| login(user, &password(user)));
    let (alone, others) = ([1, 1001].map(|id| locked.cluster.node(id)), [2, 3, 1002, 1003]);
    let answers = |user: &str| alone.map(|node| status(node, "GET /metrics", &[user]));
    wait_until("the user to be served", || answers(&truck) == [200; 2])?;

    others.iter().try_for_each(|&id| locked.cluster.pause(id))?;

    wait_until("the leases to run out", || answers(&truck) == [503; 2])?;
    assert_eq!(answers(&admin), [200; 2]);
    assert_eq!(["GET /health", "GET /ready"].map(|line| status(alone[0], line, &[])), [200, 503]);
    others.iter().try_for_each(|&id| locked.cluster.resume(id))?;
    wait_until("the user to be served again", || answers(&truck) == [200; 2])?;
    locked.finish()
}

#[test]
fn the_console_shows_records_configs_and_members_only_to_those_who_may_see_them() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    crate::shell::feed(&mut locked.hawser("admin", "produce scans"), "parcel-17")?;
    hawser_harness::run(&mut locked.hawser("admin", "consume scans -n 1 --group billing"))?;
    let (mut admin, truck) = (locked.log_in("admin")?, login("truck", &password("truck")));
    let lines = ["records/1/scans/0/0", "configs/1/scans", "members/1/of-billing"];
    let lines = lines.map(|path| format!("GET /api/{path}"));
    let rights = [
        on_topic(Read, "scans"),
        on_topic(DescribeConfigs, "scans"),
        on_group(Describe, "billing"),
    ];
    for (granted, right) in rights.into_iter().enumerate() {
        admin.set_acls(&[on_cluster(Describe), right], &[])?;
        for node in locked.cluster.nodes() {
            wait_until("the right", || status(node, &lines[granted], &[&truck]) == 200)?;
            let mut others = lines.iter().filter(|it| **it != lines[granted]);
            assert!(others.all(|line| status(node, line, &[&truck]) == 403), "{right:?}");
            assert_eq!(answer(node, &lines[0], &[&truck]).contains("parcel-17"), granted == 0);
        }
    }
    locked.finish()
}

#[test]
fn a_groups_lag_and_a_transactions_name_take_the_right_to_describe_them() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let (mut admin, truck) = (locked.log_in("admin")?, login("truck", &password("truck")));
    crate::client::open_a_transaction(&mut admin, "payroll", "stuck")?;
    hawser_harness::run(&mut locked.hawser("admin", "group reset billing --to start -t scans"))?;
    let (node, lag) = (locked.cluster.node(1), "GET /api/group-lag/1/of-billing");
    let transactions = || answer(node, "GET /api/transactions", &[&truck]);

    admin.set_acls(&[on_cluster(Describe)], &[])?;
    wait_until("the right to the console", || transactions().contains("oldest"))?;
    assert!(status(node, lag, &[&truck]) == 403 && !transactions().contains("payroll"));
    let more = [on_group(Describe, "billing"), super::on_transaction(Describe, "payroll")];
    admin.set_acls(&[on_cluster(Describe), more[0], more[1]], &[])?;
    wait_until("both", || {
        status(node, lag, &[&truck]) == 200 && transactions().contains("payroll")
    })?;

    // Without the console, Kafka's protocol still tells the lag in records.
    admin.set_acls(&[more[0], on_topic(Describe, "scans")], &[])?;
    let described = hawser_harness::run(&mut locked.hawser("truck", "group describe billing"))?;
    assert!(
        described.contains("total lag 1") && described.contains("time are unknown"),
        "{described}"
    );
    locked.finish()
}

#[test]
fn an_open_console_stops_sending_a_password_that_has_been_changed() -> Result<()> {
    let (mut browser, locked) =
        (crate::browser::Browser::start()?, Locked::with_truck(one_broker())?);
    let (mut admin, node) = (locked.log_in("admin")?, locked.cluster.node(1));
    admin.set_acls(&[on_cluster(Describe)], &[])?;
    browser.open(&format!("http://truck:{}@{}/#/events", password("truck"), node.http))?;
    browser.expect("main", &["scans"])?;

    admin.set_password("truck", "another")?;

    browser.expect(".alarm", &["no longer accepted", "Log in again"])?;
    browser.evaluate(
        "{ const ask = fetch; window.asked = 0; fetch = (...it) => (asked++, ask(...it)); }",
    )?;
    browser.evaluate("window.ticks = 0, setInterval(() => ticks++, 1000)")?;
    wait_until("three polls to be due", || {
        browser.evaluate("ticks > 3").is_ok_and(|it| it == true)
    })?;
    assert_eq!(browser.evaluate("asked")?, 0);
    browser.open(&format!("http://truck:another@{}/#/topics", node.http))?;
    browser.expect("[data-card=topics]", &["scans"])?;
    locked.finish()
}
