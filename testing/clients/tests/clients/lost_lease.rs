//! A broker that has lost its lease looks to clients like one that is down.

use anyhow::Result;
use hawser_clients::{Admin, PATIENCE};
use hawser_harness::{Cluster, wait_for};
use hawser_protocol::kafka::messages::{ApiVersionsRequest, MetadataRequest};

/// franz-go takes an orderly closure there for a missing login, and tries no other broker.
#[test]
fn a_connection_that_is_turned_away_at_its_first_request_is_reset() -> Result<()> {
    let cluster = Cluster::builder().controllers(1).start()?;
    let others = [1001, 1, 2];
    others.iter().try_for_each(|&id| cluster.pause(id))?;
    let ask = || {
        let mut connection = Admin::new(cluster.bootstrap()).connect(3)?;
        connection.call(3, &ApiVersionsRequest::default())?;
        let answer = connection.call(9, &MetadataRequest::default().with_topics(None));
        anyhow::Ok(answer.is_err().then_some(connection))
    };

    let turned_away = wait_for("the lease to end", PATIENCE, || ask().transpose())??;

    assert!(turned_away.was_reset);
    others.iter().try_for_each(|&id| cluster.resume(id))?;
    cluster.finish()
}
