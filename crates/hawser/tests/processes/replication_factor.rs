//! No topic gets fewer replicas than were configured.

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};

use crate::{client, one_broker};

#[test]
fn a_topic_asked_for_while_only_one_broker_has_ever_started_waits_for_the_others() -> Result<()> {
    let mut cluster = Cluster::builder().controllers(1).start()?;
    cluster.down()?;
    [1, 2, 3, 1001].into_iter().try_for_each(|id| cluster.wipe(id))?;
    cluster.init(1001, &[])?;
    cluster.spawn(1001)?;
    cluster.restart(1)?;

    assert_eq!(client::in_sync(cluster.bootstrap()), None, "it was created unasked");
    let refusal = cluster
        .hawser(&["topic", "create", "routes", "--bootstrap", cluster.bootstrap()])
        .unwrap_err();
    assert!(
        format!("{refusal:#}").contains("controller.default_replication_factor"),
        "{refusal:#}"
    );

    cluster.restart(2)?;
    cluster.restart(3)?;
    wait_until("three in sync", || client::in_sync(cluster.bootstrap()) == Some(3))?;
    cluster.finish()
}

#[test]
fn a_local_cluster_that_gains_brokers_gives_new_topics_three_replicas() -> Result<()> {
    let cluster = one_broker().start()?;
    cluster.hawser(&["topic", "create", "routes", "--bootstrap", cluster.bootstrap()])?;
    cluster.down()?;

    let grown = Cluster::builder().controllers(1).dir(cluster.dir()).start()?;
    wait_until("three in sync", || client::in_sync(grown.bootstrap()) == Some(3))?;
    grown.finish()?;
    cluster.finish()
}

#[test]
fn a_standalone_node_needs_no_word_about_replication() -> Result<()> {
    let mut cluster = Cluster::builder().controllers(1).start()?;
    cluster.down()?;
    cluster.wipe(1)?;
    cluster.init(1, &["--set=roles=broker,controller"])?;
    let itself = format!("--set=controllers=1@{}", cluster.node(1).peer);
    cluster
        .spawn_with(1, |command| _ = command.args(["--set=roles=broker,controller", &itself]))?;
    cluster.wait_until_ready(1)?;

    client::write(cluster.bootstrap(), "parcel-17")?;
    cluster.finish()
}
