//! Random ordinary use of a source, with crashes at both sites, and then a promotion and the way back. The judge knows
//! nothing of mirrors: it compares what a client sees at each site. `HAWSER_MIRROR_SEEDS=100..150` runs other seeds.

use anyhow::{Context, Result, ensure};
use hawser_harness::{Cluster, PATIENCE, retry_for};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{catch_up, pair, purge, records};
use crate::shell::{ask, command, feed, numbers, say};

const TOPICS: [&str; 3] = ["scans", "bills", "routes"];
const GROUPS: [&str; 2] = ["billing", "audit"];
const STEPS: u32 = 25;

fn act(rng: &mut StdRng, source: &mut Cluster, copy: &mut Cluster) -> Result<()> {
    let (topic, group) = (TOPICS[rng.random_range(0..3)], GROUPS[rng.random_range(0..2)]);
    let Ok(partitions) = ask(source, &format!("topic describe {topic}")) else {
        return say(source, &format!("topic create {topic} --partitions 1")).map(drop);
    };
    let count = partitions.as_array().context("no partitions")?.len();
    let end = partitions[0]["end"].as_i64().context("no end offset")?;
    let words = match rng.random_range(0..10) {
        0 | 1 => {
            return feed(
                &mut command(source, &format!("produce {topic}")),
                numbers(0..rng.random_range(1..50)),
            )
            .map(drop);
        }
        2 => format!("topic grow {topic} --partitions {}", count + 1),
        3 => {
            format!("topic settings {topic} --set retention.ms={}000000", rng.random_range(10..99))
        }
        4 | 5 => format!(
            "group reset {group} --topic {topic} --to {}",
            ["start", "end"][rng.random_range(0..2)]
        ),
        6 if say(source, "group list")?.contains(group) => {
            catch_up(copy)?;
            format!("group delete {group}")
        }
        6 => return catch_up(copy),
        // What is deleted before it is copied rightly halts the copy.
        7 => {
            return catch_up(copy)
                .and_then(|()| purge(source, topic, rng.random_range(0..=end)))
                .map(drop);
        }
        which => {
            let site = if which == 8 { source } else { copy };
            site.kill_together(&[1, 1001]).and_then(|()| site.up())?;
            say(site, "status --wait 60s")?;
            return retry_for(PATIENCE, || say(site, "group list")).map(drop);
        }
    };
    say(source, &words).map(drop)
}

fn seen_at(site: &Cluster) -> Result<Vec<String>> {
    let (topics, groups) = (say(site, "topic list")?, say(site, "group list")?);
    let mut seen = Vec::new();
    for topic in TOPICS.into_iter().filter(|it| topics.contains(it)) {
        let partitions = ask(site, &format!("topic describe {topic}"))?;
        let partitions = partitions.as_array().context("no partitions")?;
        seen.extend(
            partitions.iter().map(|it| format!("{topic}: {} to {}", it["start"], it["end"])),
        );
        seen.push(say(site, &format!("topic settings {topic}"))?);
        seen.extend(records(site, topic)?);
    }
    for group in GROUPS.into_iter().filter(|it| groups.contains(it)) {
        let described = say(site, &format!("group describe {group}"))?;
        let rows = described.lines().filter(|line| TOPICS.iter().any(|it| line.contains(it)));
        seen.extend(rows.map(|it| format!("{group}: {it}")));
    }
    Ok(seen)
}

fn move_there_and_back(seed: u64) -> Result<()> {
    let (mut rng, (mut source, mut copy)) = (StdRng::seed_from_u64(seed), pair()?);
    for _ in 0..2 {
        (0..STEPS).try_for_each(|_| act(&mut rng, &mut source, &mut copy))?;
        say(&copy, "mirror promote old")?;
        let (there, here) = (seen_at(&source)?, seen_at(&copy)?);
        ensure!(there == here, "the source shows {there:?}, and the copy {here:?}");
        say(&source, &format!("mirror reverse old --from {}", copy.bootstrap()))?;
        std::mem::swap(&mut source, &mut copy);
    }
    copy.finish().and(source.finish())
}

#[test]
fn a_client_sees_the_same_at_both_sites_after_each_promotion() -> Result<()> {
    let seeds = std::env::var("HAWSER_MIRROR_SEEDS").unwrap_or("0..3".to_owned());
    let (first, end) = seeds.split_once("..").context("write the seeds as FIRST..END")?;
    (first.parse()?..end.parse()?)
        .try_for_each(|seed| move_there_and_back(seed).with_context(|| format!("seed {seed}")))
}
