//! A mirror carries a share group's start and configs, so that no unfinished job is skipped after a promotion.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use hawser_protocol::kafka::messages::describe_configs_request::*;

use super::answers::{ACCEPT, GROUP, Member, beat};
use super::{GROUP_RESOURCE, configure, progress};
use crate::mirrors::mirror;
use crate::requests::{batch, produce};

const RESET: &str = "share.auto.offset.reset";
const LIMIT: &str = "share.delivery.count.limit";
const SET_ON_GROUP: i8 = 8;

fn new_site() -> Result<Subject> {
    let bound = ("broker.coordinator.share.delivery_limit.max", "8");
    Subject::hawser_with(1, &[bound])
}

fn await_configs(site: &Subject, wanted: &[(&str, &str)]) -> Result<()> {
    let resource = DescribeConfigsResource::default().with_resource_type(GROUP_RESOURCE);
    let resource = resource.with_resource_name(name(GROUP)).with_configuration_keys(None);
    let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
    retry(|| {
        let rows = site.admin().connect(1)?.call(4, &request)?.results.remove(0).configs;
        let set = rows.iter().filter(|it| it.config_source == SET_ON_GROUP);
        let set = set.map(|it| (it.name.as_str(), it.value.as_deref().unwrap_or_default()));
        let set = Vec::from_iter(BTreeSet::from_iter(set));
        ensure!(set == wanted, "{set:?}");
        Ok(())
    })
}

fn move_in_from(old: Subject) -> Result<()> {
    let (admin, new) = (old.admin(), new_site()?);
    let group = (GROUP_RESOURCE, GROUP);
    configure(&admin, group, &[(RESET, "earliest"), (LIMIT, "4")])?;
    configure(&new.admin(), group, &[("share.isolation.level", "read_committed")])?;
    admin.create_topic("jobs", 1)?;
    for _ in 0..3 {
        admin.connect(1)?.call(9, &produce("jobs", &batch(4).finish()))?;
    }
    retry(|| beat(&admin, 0)?.then_some(()).context("nothing is assigned"))?;
    let plan = mirror(&new, &format!("create old --from {}", old.bootstrap()))?;
    assert!(!plan.contains("here it lacks"), "{plan}");
    let mut ann = Member::new(&admin, "ann")?;
    ann.acquire()?;
    ann.acknowledge(&[(0, 2, &[ACCEPT])])?;
    ann.acknowledge(&[(5, 6, &[ACCEPT])])?;
    drop(ann);
    beat(&admin, -1)?;

    mirror(&new, "status old --wait 3m")?;
    await_configs(&new, &[(RESET, "earliest"), (LIMIT, "4")])?;

    // This cluster allows no more than 8.
    configure(&admin, group, &[(RESET, "latest"), (LIMIT, "9")])?;
    await_configs(&new, &[(RESET, "latest"), (LIMIT, "4")])?;
    retry(|| {
        let refusal = format!("{:#}", mirror(&new, "promote old").unwrap_err());
        ensure!(refusal.contains("here it lacks share.delivery.count.limit=9;"), "{refusal}");
        Ok(())
    })?;
    configure(&admin, group, &[(LIMIT, "8")])?;
    let said = retry(|| mirror(&new, "promote old --wait 3m"))?;
    await_configs(&new, &[(RESET, "latest"), (LIMIT, "8")])?;

    // The start that Kafka has stored can trail.
    let start = progress(&admin, GROUP)?[0].0;
    assert!(start == 3 || matches!(old, Subject::Kafka(..)) && start < 3);
    assert_eq!(progress(&new.admin(), GROUP)?, [(start, 12 - start)]);
    let said = Vec::from_iter(said.split_whitespace()).join(" ");
    assert!(said.contains(&format!("REPEATS AT MOST {GROUP} {}", 5 - start)), "{said}");
    let got = Member::new(&new.admin(), "bob")?.acquire()?;
    assert!(got.starts_with(&format!("ok {start}#1 ")), "{got}");
    new.finish()
}

#[test]
fn from_kafka() -> Result<()> {
    move_in_from(Subject::kafka_with_share_groups(1)?)
}

#[test]
fn from_hawser() -> Result<()> {
    move_in_from(Subject::hawser(1)?)
}

#[test]
fn a_group_that_is_in_use_here_keeps_its_configs() -> Result<()> {
    let (old, new) = (Subject::hawser(1)?, new_site()?);
    let (admin, group) = (old.admin(), (GROUP_RESOURCE, GROUP));
    configure(&admin, group, &[(RESET, "earliest")])?;
    admin.create_topic("jobs", 1)?;
    admin.connect(1)?.call(9, &produce("jobs", &batch(4).finish()))?;
    retry(|| beat(&admin, 0)?.then_some(()).context("nothing is assigned"))?;
    Member::new(&admin, "ann")?.acquire()?;
    beat(&admin, -1)?;
    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;
    await_configs(&new, &[(RESET, "earliest")])?;

    retry(|| beat(&new.admin(), 0)?.then_some(()).context("nothing is assigned"))?;
    let mut bob = Member::new(&new.admin(), "bob")?;
    bob.acquire()?;
    bob.acknowledge(&[(0, 1, &[ACCEPT])])?;
    retry(|| {
        let status = mirror(&new, "status old --json")?;
        let status: serde_json::Value = serde_json::from_str(&status)?;
        ensure!(status["groups_moved"][0] == GROUP, "{status}");
        Ok(())
    })?;
    configure(&admin, group, &[(RESET, "latest")])?;

    // It waits for longer than a copy takes.
    let refusal = format!("{:#}", mirror(&new, "promote old").unwrap_err());
    assert!(refusal.contains("here it lacks share.auto.offset.reset=latest"), "{refusal}");
    await_configs(&new, &[(RESET, "earliest")])?;
    new.finish()
}
