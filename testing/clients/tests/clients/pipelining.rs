//! Requests that share a connection, whose responses must leave in order.

use std::time::Duration;

use anyhow::Result;
use hawser_clients::*;
use hawser_protocol::kafka::messages::FindCoordinatorRequest;

use crate::requests::fetch;

/// librdkafka asks for its coordinator on any connection, also on one that it fetches with.
#[test]
fn a_fetch_that_waits_for_records_does_not_hold_up_a_search_for_the_coordinator() -> Result<()> {
    let cluster = Subject::hawser(1)?;
    cluster.admin().create_topic("scans", 1)?;
    let mut connection = cluster.admin().connect(1)?;
    // A broker keeps a Fetch waiting for a minute at most.
    connection.set_patience(Duration::from_secs(30))?;

    connection.send(11, &fetch("scans", 0).with_min_bytes(1).with_max_wait_ms(i32::MAX))?;
    connection.send(3, &FindCoordinatorRequest::default().with_key(name("billing")))?;
    assert!(connection.receive()?.is_some() && connection.receive()?.is_some());
    cluster.finish()
}
