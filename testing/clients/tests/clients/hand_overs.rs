//! Stock producers through the changes of leader that Hawser plans.

use std::process::Command;

use anyhow::{Result, ensure};
use hawser_clients::*;

const CLIENTS: [(Client, &str); 3] = [
    (Client::KafkaJs, "kafkajs"),
    (Client::ConfluentKafka, "librdkafka"),
    (Client::Sarama, "sarama"),
];

/// Runs a command that follows its moves to the end.
fn hawser(cluster: &Subject, words: &str) -> Result<()> {
    let mut command = Command::new(hawser_harness::binary()?);
    command.args(words.split(' ')).args(["--bootstrap", &cluster.bootstrap()]);
    hawser_harness::run(&mut command).map(drop)
}

#[test]
fn producers_meet_no_refusal_in_moves_between_disks_and_lose_nothing_in_elections_and_a_drain()
-> Result<()> {
    let cluster = Subject::hawser(4)?;
    let (admin, mut fleets) = (cluster.admin(), Vec::new());
    for (client, topic) in CLIENTS {
        admin.create_topic(topic, 2)?;
        admin.wait_until_in_sync(topic)?;
        fleets.push(Fleet::start(client, &cluster, topic)?);
    }
    let mut go_on = || fleets.iter_mut().try_for_each(Fleet::wait_for_progress);

    let refused = cluster.refused_batches()?;
    for disk in [0, 1, 0] {
        for (_, topic) in CLIENTS {
            let leader = admin.leader(topic, 0)?;
            hawser(&cluster, &format!("move {topic} 0 --broker {leader} --disk disk-{disk}"))?;
            ensure!(admin.leader(topic, 0)? == leader, "another broker leads {topic}");
        }
    }
    go_on()?;
    ensure!(cluster.refused_batches()? == refused, "a move between disks has refused a batch");

    CLIENTS.iter().try_for_each(|it| admin.lead_elsewhere(it.1))?;
    hawser(&cluster, &format!("drain {}", admin.leader(CLIENTS[0].1, 0)?))?;
    go_on()?;

    fleets.into_iter().try_for_each(|it| it.finish(&cluster).map(drop))?;
    cluster.finish()
}
