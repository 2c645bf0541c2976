//! Each classic client shares its group, for a while, with a member of the consumer protocol.

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use hawser_protocol::kafka::messages::ListGroupsRequest;

const TOPIC: &str = "scans";
const PARTITIONS: i32 = 4;

const VETERANS: [(Client, &str); 9] = [
    (Client::Java, "eager"),
    (Client::Java, "cooperative"),
    (Client::Kcat, "eager"),
    (Client::ConfluentKafka, "eager"),
    (Client::ConfluentKafka, "cooperative"),
    (Client::FranzGo, "cooperative"),
    (Client::Sarama, "eager"),
    (Client::KafkaPython, "eager"),
    (Client::KafkaJs, "eager"),
];

fn group_of((client, protocol): (Client, &str)) -> String {
    format!("{client:?}-{protocol}")
}

/// Waits until each has read something new.
fn see_them_read(members: &[Program]) -> Result<()> {
    let before: Vec<_> = members.iter().map(|member| member.output().len()).collect();
    for ((member, before), veteran) in members.iter().zip(before).zip(VETERANS) {
        let what = format!("a member of {} to read", group_of(veteran));
        hawser_harness::wait_for(&what, PATIENCE, || {
            (member.output().len() > before).then_some(())
        })?;
    }
    Ok(())
}

fn see_groups_stable_as(admin: &Admin, kind: &str) -> Result<()> {
    VETERANS.map(group_of).iter().try_for_each(|group| {
        retry(|| {
            let mut coordinator = admin.connect(admin.group_coordinator(group)?)?;
            let all = coordinator.call(5, &ListGroupsRequest::default())?.groups;
            let found = all.iter().find(|it| it.group_id.as_str() == group).context("no group")?;
            ensure!((&*found.group_type, &*found.group_state) == (kind, "Stable"), "{found:?}");
            Ok(())
        })
    })
}

#[test]
fn every_classic_client_reads_on_through_an_upgrade_of_its_group_and_back() -> Result<()> {
    let cluster = Subject::start(1)?;
    let admin = cluster.admin();
    admin.create_topic(TOPIC, PARTITIONS)?;
    let fleet = Fleet::start(Client::FranzGo, &cluster, TOPIC)?;
    let start = |(client, protocol): (Client, &str), beside| {
        client.consumer(&cluster, TOPIC, &group_of(beside), protocol)
    };
    let veterans = VETERANS.map(|it| start(it, it)).into_iter().collect::<Result<Vec<_>>>()?;
    see_them_read(&veterans)?;

    let newcomers = VETERANS.map(|it| start((Client::FranzGo, "consumer"), it));
    let newcomers = newcomers.into_iter().collect::<Result<Vec<_>>>()?;
    see_groups_stable_as(&admin, "consumer")?;
    see_them_read(&newcomers)?;
    see_them_read(&veterans)?;

    let shares = newcomers.into_iter().map(Program::finish).collect::<Result<Vec<_>>>()?;
    see_groups_stable_as(&admin, "classic")?;

    let (log, ends) = (fleet.finish(&cluster)?, admin.end_offsets(TOPIC)?);
    for ((member, share), group) in veterans.iter().zip(shares).zip(VETERANS.map(group_of)) {
        retry(|| {
            log.check_same_as(&Ledger::parse(&(member.output() + &share))?)?;
            ensure!(admin.committed_offsets(&group)? == ends, "not all is committed");
            Ok(())
        })
        .context(group)?;
    }
    cluster.finish()
}
