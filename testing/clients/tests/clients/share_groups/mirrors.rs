//! A mirror carries a share group's start, so that no unfinished job is skipped after a promotion.

use anyhow::{Context, Result, ensure};
use hawser_clients::*;

use super::answers::{ACCEPT, GROUP, Member, beat};
use super::{GROUP_RESOURCE, configure, progress};
use crate::mirrors::mirror;
use crate::requests::{batch, produce};

fn move_in_from(old: Subject) -> Result<()> {
    let (admin, new) = (old.admin(), Subject::hawser_with(1, &[("broker.share_groups", "true")])?);
    let configs = [("share.auto.offset.reset", "earliest")];
    configure(&admin, (GROUP_RESOURCE, GROUP), &configs)?;
    admin.create_topic("jobs", 1)?;
    for _ in 0..3 {
        admin.connect(1)?.call(9, &produce("jobs", &batch(4).finish()))?;
    }
    retry(|| beat(&admin, 0)?.then_some(()).context("nothing is assigned"))?;
    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;
    let mut ann = Member::new(&admin, "ann")?;
    ann.acquire()?;
    ann.acknowledge(&[(0, 2, &[ACCEPT])])?;
    ann.acknowledge(&[(5, 6, &[ACCEPT])])?;
    drop(ann);
    beat(&admin, -1)?;

    mirror(&new, "status old --wait 3m")?;
    retry(|| {
        let refusal = format!("{:#}", mirror(&new, "promote old").unwrap_err());
        ensure!(refusal.contains("here it lacks share.auto.offset.reset=earliest"), "{refusal}");
        Ok(())
    })?;
    configure(&new.admin(), (GROUP_RESOURCE, GROUP), &configs)?;
    let said = retry(|| mirror(&new, "promote old --wait 3m"))?;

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
    move_in_from(Subject::hawser_with(1, &[("broker.share_groups", "true")])?)
}
