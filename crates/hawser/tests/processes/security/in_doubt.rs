//! `hawser transaction`, and the rights that it takes.

use std::process::Command;

use hawser_harness::{PATIENCE, retry_for, run};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::EndTxnRequest;
use serde_json::Value;

use super::*;
use crate::client::{open_a_transaction, open_a_transaction_in, write_in_a_transaction};

#[test]
fn an_operator_with_the_right_decides_the_transactions_that_their_coordinator_has_lost()
-> Result<()> {
    let shape = crate::one_broker().disks(2).set("broker.coordinator.partitions", 1);
    let mut locked = Locked::with_truck(shape)?;
    // More than a heartbeat lists.
    let mut admin = locked.log_in("admin")?;
    let open = |it: u32| open_a_transaction(&mut admin, &it.to_string(), &it.to_string());
    let producers = (0..700).map(open).collect::<Result<Vec<_>>>()?;
    run(&mut locked.hawser("admin", "move scans 0 --broker 1 --disk disk-0"))?;
    run(&mut locked.hawser("admin", "move __transaction_state 0 --broker 1 --disk disk-1"))?;
    let early = run(&mut locked.hawser("admin", "transaction abort --in-doubt --json"))?;
    assert_eq!(early.trim(), "[]", "nothing is in doubt without a loss");
    locked.cluster.kill(1)?;
    locked.cluster.wipe_disk(1, 1)?;
    locked.cluster.restart(1)?;
    let say = |user, words: &str| run(&mut locked.hawser(user, words));
    crate::shell::elect_unclean(|it| say("admin", it), "__transaction_state 0")?;

    let listed = retry_for(PATIENCE, || say("admin", "transaction list --json"))?;
    let listed: Vec<Value> = serde_json::from_str(&listed)?;
    let paid = &listed[0]["producer_id"];
    let is_unlisted =
        |&at: &usize| listed.iter().all(|it| it["producer_id"] != producers[at].get());
    let unlisted = (0..producers.len()).find(is_unlisted).expect("the list is cut short");
    let mut shown = [listed[0]["first_offset"].as_u64().unwrap(), unlisted as u64];
    shown.sort();
    let status = locked.hawser("admin", "status").output()?;
    let told = String::from_utf8(status.stdout)?;
    assert_eq!(status.status.code(), Some(2), "{told}");
    assert!(
        told.contains("`hawser transaction abort --in-doubt`") && told.contains(&paid.to_string())
    );

    let commit = format!("transaction commit {paid}");
    assert!(say("truck", "transaction list").is_err());
    let mut rights = vec![on_cluster(Operation::Describe), on_topic(Operation::Describe, "scans")];
    locked.log_in("admin")?.set_acls(&rights, &[])?;
    assert!(say("truck", "transaction list")?.contains("scans-0"));
    let refusal = say("truck", &commit).unwrap_err().to_string();
    assert!(refusal.contains("Alter"), "{refusal}");
    rights.push(on_cluster(Operation::Alter));
    locked.log_in("admin")?.set_acls(&rights, &[])?;

    for vague in ["transaction commit", "transaction abort", "transaction commit --in-doubt"] {
        assert!(say("truck", vague).is_err());
    }
    say("truck", &commit)?;
    say("truck", &format!("transaction commit {}", producers[unlisted]))?;
    assert!(say("truck", &format!("transaction abort {paid}")).is_err());
    say("truck", "transaction abort --in-doubt")?;

    assert_eq!(say("admin", "consume scans --until end")?, format!("{}\n{}\n", shown[0], shown[1]));
    assert_eq!(say("truck", "transaction list --json")?.trim(), "[]");
    locked.finish()
}

#[test]
fn aborting_all_that_is_in_doubt_leaves_what_was_committed_elsewhere() -> Result<()> {
    let shape = crate::one_broker().disks(2).set("broker.coordinator.partitions", 1);
    let mut locked = Locked::with_truck(shape)?;
    let producer = open_a_transaction(&mut locked.log_in("admin")?, "bank", "credit")?;
    run(&mut locked.hawser("admin", "move scans 0 --broker 1 --disk disk-0"))?;
    run(&mut locked.hawser("admin", "move __transaction_state 0 --broker 1 --disk disk-1"))?;
    let disk = locked.cluster.node(1).disks[0].clone();
    let image = disk.with_extension("image");
    locked.cluster.kill(1)?;
    run(Command::new("cp").arg("-a").args([&disk, &image]))?;
    locked.cluster.restart(1)?;
    let commit = EndTxnRequest::default().with_transactional_id(StrBytes::from("bank").into());
    let commit = commit.with_producer_id(producer.to_wire().into()).with_committed(true);
    retry_for(PATIENCE, || {
        locked.log_in("admin")?.call(&commit, 3)?;
        let shown = run(&mut locked.hawser("admin", "consume scans --until end"))?;
        anyhow::ensure!(shown == "credit\n", "it is not committed yet");
        Ok(())
    })?;
    // At a start the controller notes how far the disk had come, and so will know the image for an old one.
    locked.cluster.terminate(1)?;
    locked.cluster.restart(1)?;
    locked.cluster.terminate(1)?;
    std::fs::remove_dir_all(&disk)?;
    std::fs::rename(image, disk)?;
    locked.cluster.restart(1)?;
    let say = |words: &str| run(&mut locked.hawser("admin", words));
    crate::shell::elect_unclean(say, "scans 0")?;

    let refusal = say("transaction abort --in-doubt").unwrap_err().to_string();

    assert!(refusal.contains("were committed in their other partitions"), "{refusal}");
    say(&format!("transaction commit {producer}"))?;
    assert_eq!(say("consume scans --until end")?, "credit\n");
    locked.finish()
}

#[test]
fn aborting_one_of_unknown_outcome_by_its_id_puts_in_doubt_the_commits_that_it_can_be() -> Result<()>
{
    let shape = crate::one_broker().disks(2).set("broker.coordinator.partitions", 1);
    let mut locked = Locked::with_truck(shape)?;
    run(&mut locked.hawser("admin", "topic create debits --partitions 1"))?;
    let (mut admin, id) = (locked.log_in("admin")?, StrBytes::from("bank"));
    let producer = open_a_transaction_in(&mut admin, (&id, "debits"), "debit")?;
    let commit = EndTxnRequest::default().with_transactional_id(id.clone().into());
    admin.call(&commit.with_producer_id(producer.to_wire().into()).with_committed(true), 3)?;
    write_in_a_transaction(&mut admin, (id, producer), "scans", "credit")?;
    for (topic, disk) in [("scans", 0), ("debits", 0), ("__transaction_state", 1)] {
        run(&mut locked.hawser("admin", &format!("move {topic} 0 --broker 1 --disk disk-{disk}")))?;
    }
    locked.cluster.kill(1)?;
    locked.cluster.wipe_disk(1, 1)?;
    locked.cluster.restart(1)?;
    let say = |words: &str| run(&mut locked.hawser("admin", words));
    crate::shell::elect_unclean(say, "__transaction_state 0")?;
    retry_for(PATIENCE, || say("transaction list"))?;

    let refusal = say(&format!("transaction abort {producer}")).unwrap_err().to_string();

    assert!(refusal.contains("left in doubt") && refusal.contains("debits-0"), "{refusal}");
    say(&format!("transaction abort {producer}"))?;
    assert_eq!(say("consume debits --until end")?, "");
    locked.finish()
}

#[test]
fn a_cluster_with_logins_resumes_without_its_disks_although_no_kafka_port_is_open() -> Result<()> {
    let mut locked = Locked::with_truck(hawser_harness::Cluster::builder())?;
    let nodes = [1, 2, 3, 1001, 1002, 1003];
    locked.cluster.kill_together(&nodes)?;
    [2, 3].into_iter().try_for_each(|id| locked.cluster.wipe(id))?;
    nodes.into_iter().try_for_each(|id| locked.cluster.spawn(id))?;

    let resume = format!("resume --empty-disks --http {}", locked.cluster.node(1).http);
    retry_for(PATIENCE, || run(&mut locked.hawser("admin", &resume)))?;

    retry_for(PATIENCE, || run(&mut locked.hawser("admin", "consume scans --until end")))?;
    locked.finish()
}
