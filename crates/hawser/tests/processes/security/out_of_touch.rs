//! Nodes that may have missed a change of users or ACLs.

use std::process::Command;
use std::time::Instant;

use anyhow::Result;
use hawser_harness::{Cluster, run, wait_until};
use hawser_model::metadata::Operation::Describe;
use hawser_protocol::peer::control::LEASE;

use super::http::{login, status};
use super::{Locked, on_cluster, one_broker, password};
use crate::complaint_of;

#[test]
fn a_broker_without_its_lease_calls_no_password_wrong_or_right() -> Result<()> {
    let locked = Locked::with_truck(Cluster::builder().controllers(1))?;
    locked.cluster.pause(3)?;
    locked.log_in("admin")?.add_user("van")?;
    [1001, 1, 2].into_iter().try_for_each(|id| locked.cluster.pause(id))?;
    locked.cluster.resume(3)?;

    for user in ["van", "truck", "lorry"] {
        assert_eq!(status(locked.cluster.node(3), "GET /", &[&login(user, &password(user))]), 503);
        let outcome = locked.log_in_at(3, user).map(drop);
        assert!(outcome.as_ref().is_err_and(|it| it.is::<std::io::Error>()), "{user}: {outcome:?}");
    }
    locked.log_in_at(3, "admin")?;

    [1001, 1, 2].into_iter().try_for_each(|id| locked.cluster.resume(id))?;
    wait_until("a login", || locked.log_in_at(3, "van").is_ok())?;
    locked.finish()
}

/// KafkaJS gives up at any failure after its handshake.
#[test]
fn kafkajs_gets_no_verdict_without_the_lease_either_and_tries_again() -> Result<()> {
    const SCRIPT: &str = "
        const [broker, username, password] = process.argv.slice(1)
        const sasl = { mechanism: 'scram-sha-512', username, password }
        const logCreator = () => ({ log }) => console.log(log.message)
        new (require('kafkajs').Kafka)({ brokers: [broker], sasl, logLevel: 5, logCreator })
            .admin({ retry: { retries: 1 } }).connect()
            .catch(error => console.log(error.name)).finally(() => process.exit())";
    let locked = Locked::with_truck(Cluster::builder().controllers(1))?;
    locked.cluster.pause(3)?;
    locked.log_in("admin")?.add_user("van")?;
    [1001, 1, 2].into_iter().try_for_each(|id| locked.cluster.pause(id))?;
    locked.cluster.resume(3)?;

    for user in ["truck", "van"] {
        let mut node = Command::new("node");
        node.env("NODE_PATH", hawser_stock::node_path()?).args(["-e", SCRIPT]);
        let said = run(node.args(&locked.cluster.node(3).kafka).args([user, &password(user)]))?;
        assert!(!said.contains("successful"), "{user} was told that its password is right");
        assert!(said.contains("KafkaJSNumberOfRetriesExceeded"), "{user} gave up: {said}");
    }

    [1001, 1, 2].into_iter().try_for_each(|id| locked.cluster.resume(id))?;
    locked.finish()
}

#[test]
fn nor_does_one_that_has_no_metadata_yet() -> Result<()> {
    let mut locked = Locked::with_truck(Cluster::builder().controllers(1))?;
    locked.cluster.terminate(3)?;
    locked.cluster.pause(1001)?;
    locked.cluster.spawn(3)?;
    wait_until("its HTTP port", || locked.cluster.node(3).get("/health").is_ok())?;

    let truck = login("truck", &password("truck"));
    assert_eq!(status(locked.cluster.node(3), "GET /", &[&truck]), 503);

    locked.cluster.resume(1001)?;
    locked.cluster.wait_until_ready(3)?;
    locked.finish()
}

#[test]
fn the_admin_reaches_a_broker_that_waits_for_an_operator() -> Result<()> {
    let mut locked = Locked::with_truck(Cluster::builder().controllers(1))?;
    locked.cluster.kill_together(&[1, 2, 3, 1001])?;
    [1, 1001].into_iter().try_for_each(|id| locked.cluster.spawn(id))?;

    wait_until("the advice", || {
        let output = locked.hawser("admin", "status").output().unwrap();
        assert!(!output.status.success());
        output.status.code() == Some(3)
            && String::from_utf8_lossy(&output.stderr).contains("brokers 2, 3")
    })?;

    assert!(locked.log_in("truck").is_err_and(|it| it.is::<std::io::Error>()));
    Ok(())
}

/// It cannot tell this from being cut off, while the others acknowledge the user's deletion.
#[test]
fn a_controller_serves_no_user_from_the_moment_that_it_hears_no_other() -> Result<()> {
    let locked = Locked::with_truck(one_broker().controllers(3))?;
    locked.log_in("admin")?.set_acls(&[on_cluster(Describe)], &[])?;
    let [truck, admin] = ["truck", "admin"].map(|user| login(user, &password(user)));
    for alone in locked.cluster.controllers() {
        wait_until("the user to be served", || status(alone, "GET /", &[&truck]) == 200)?;
        let others = || locked.cluster.controllers().filter(|it| it.id != alone.id);

        others().try_for_each(|it| locked.cluster.hold_still(it.id))?;

        assert_eq!([&truck, &admin].map(|user| status(alone, "GET /", &[user])), [503, 200]);
        others().try_for_each(|it| locked.cluster.resume(it.id))?;
    }
    locked.finish()
}

fn repetition_outlasts_the_lease(revocation: &str, listing: &str) -> Result<()> {
    let locked = Locked::with_truck(Cluster::builder().controllers(1))?;
    let hawser = |words| {
        let mut command = locked.hawser("admin", words);
        command.env("HAWSER_BOOTSTRAP", locked.cluster.node(1).kafka.as_ref().unwrap());
        command
    };
    run(&mut hawser("acl add truck read --topic scans"))?;
    let silent_since = Instant::now();
    locked.cluster.hold_still(3)?;
    let mut first = hawser(revocation).spawn()?;
    wait_until("the change", || run(&mut hawser(listing)).is_ok_and(|it| !it.contains("truck")))?;
    first.kill().and_then(|()| first.wait())?;

    let said = complaint_of(&mut hawser(revocation));

    assert!(said.contains("there is no") && silent_since.elapsed() > LEASE, "{said}");
    locked.cluster.resume(3)?;
    locked.finish()
}

#[test]
fn a_repeated_deletion_of_a_user_waits_for_a_silent_brokers_lease() -> Result<()> {
    repetition_outlasts_the_lease("user delete truck", "user list")
}

#[test]
fn a_repeated_removal_of_an_acl_waits_for_a_silent_brokers_lease() -> Result<()> {
    repetition_outlasts_the_lease("acl remove truck read --topic scans", "acl list")
}

/// Its first bootstrap broker has lost its lease, and its second is of a cluster that works.
fn kafkajs_passes_over(stuck: &Cluster, working: &Cluster, password: &str) -> Result<()> {
    const SCRIPT: &str = "
        const [brokers, password] = process.argv.slice(1)
        const sasl = password ? { mechanism: 'scram-sha-512', username: 'truck', password } : undefined
        const admin = new (require('kafkajs').Kafka)({ brokers: brokers.split(','), sasl }).admin()
        admin.connect().then(() => admin.listTopics()).then(() => process.exit())";
    [1001, 2, 3].into_iter().try_for_each(|id| stuck.pause(id))?;
    wait_until("the end of its lease", || stuck.node(1).get("/ready").is_err())?;
    let first = stuck.node(1).kafka.as_ref().unwrap();

    let mut node = Command::new("node");
    node.env("NODE_PATH", hawser_stock::node_path()?).args(["-e", SCRIPT]);
    run(node.args([&format!("{first},{}", working.bootstrap()), password])).map(drop)
}

#[test]
fn kafkajs_goes_on_to_its_next_bootstrap_broker() -> Result<()> {
    let stuck = Cluster::builder().controllers(1).start()?;
    kafkajs_passes_over(&stuck, &one_broker().start()?, "")
}

#[test]
fn kafkajs_goes_on_to_its_next_bootstrap_broker_to_log_in() -> Result<()> {
    let stuck = Locked::with_truck(Cluster::builder().controllers(1))?;
    kafkajs_passes_over(
        &stuck.cluster,
        &Locked::with_truck(one_broker())?.cluster,
        &password("truck"),
    )
}

#[test]
fn the_admins_commands_pass_over_a_broker_that_hears_no_controller() -> Result<()> {
    let mut locked = Locked::with_truck(Cluster::builder().controllers(1))?;
    let other_secret = tempfile::NamedTempFile::new()?;
    std::fs::write(&other_secret, "broker 1 alone lacks this")?;
    let setting = format!("--set=security.node_secret_file={}", other_secret.path().display());
    for id in [2, 3, 1001] {
        locked.cluster.terminate(id)?;
        locked.cluster.spawn_with(id, |node| _ = node.arg(&setting))?;
    }
    [2, 3].into_iter().try_for_each(|id| locked.cluster.wait_until_ready(id))?;
    wait_until("broker 1 to lose its lease", || locked.log_in_at(1, "truck").is_err())?;

    let status = locked.hawser("admin", "status").output()?;

    assert!(String::from_utf8_lossy(&status.stdout).contains("1001 is active"), "{status:?}");
    run(&mut locked.hawser("admin", "topic create bills --replication-factor 2")).map(drop)
}

#[test]
fn no_command_lists_the_topics_of_a_broker_that_is_cut_off() -> Result<()> {
    let locked = Locked::with_truck(Cluster::builder().controllers(1))?;
    // To broker 3 this looks the same as if the others went on, and deleted the topic.
    locked.cluster.kill_together(&[1001, 1, 2])?;

    let words = format!("topic list -b {}", locked.cluster.node(3).kafka.as_ref().unwrap());
    wait_until("a refusal", || {
        run(&mut locked.hawser("admin", &words))
            .is_err_and(|it| format!("{it:#}").contains("is cut off"))
    })
}
