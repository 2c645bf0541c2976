//! Names that clients choose, on their way to the operator.

use std::process::Command;

use anyhow::Result;
use hawser_harness::{run, wait_until};
use hawser_protocol::kafka::messages::join_group_request::JoinGroupRequestProtocol;
use hawser_protocol::kafka::messages::{FindCoordinatorRequest, GroupId, JoinGroupRequest};

use crate::client::Connection;
use crate::{one_broker, shell};

/// It would set the terminal's title, clear its screen, reverse the text, and forge a line.
const HOSTILE: &str = "evil\x1b]0;owned\x07\u{9b}2J\u{202e}\nFORGED";

#[test]
fn a_hostile_name_reaches_the_terminal_the_log_and_the_metrics_only_escaped() -> Result<()> {
    let cluster = one_broker().set("process.log_level", "debug").start()?;
    let (node, mut client) = (cluster.node(1), Connection::to(cluster.bootstrap())?);
    let join = JoinGroupRequest::default()
        .with_group_id(GroupId(HOSTILE.into()))
        .with_group_instance_id(Some(HOSTILE.into()))
        .with_session_timeout_ms(60_000)
        .with_rebalance_timeout_ms(60_000)
        .with_protocol_type(HOSTILE.into())
        .with_protocols(vec![JoinGroupRequestProtocol::default().with_name(HOSTILE.into())]);
    wait_until("the group to form", || {
        client.call(&FindCoordinatorRequest::default().with_key(HOSTILE.into()), 3).unwrap();
        client.call(&join, 5).unwrap().error_code == 0
    })?;
    wait_until("its metrics", || node.get("/metrics").unwrap().contains("evil"))?;

    let hawser = |words: &[&str]| {
        let mut command = Command::new(hawser_harness::binary()?);
        let output = command.args(words).args(["-b", cluster.bootstrap()]).output()?;
        anyhow::Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
    };
    let shown = [
        hawser(&["group", "list"])?,
        hawser(&["group", "list", "--json"])?,
        hawser(&["group", "describe", HOSTILE])?,
        hawser(&["group", "delete", HOSTILE])?,
        node.get("/metrics")?,
    ];
    assert!(shown.iter().all(|text| text.contains("evil")), "{shown:?}");
    for text in shown.iter().chain([&node.log_text()]) {
        assert!(!text.contains(['\x1b', '\x07', '\u{9b}', '\u{202e}']), "{text:?}");
    }
    assert!(!shown[0].contains("\nFORGED") && !node.log_text().contains("\nFORGED"));
    let listed = run(shell::command(&cluster, "group list").arg("--json"))?;
    assert_eq!(serde_json::from_str::<serde_json::Value>(&listed)?[0]["group"], HOSTILE);
    cluster.finish()
}
