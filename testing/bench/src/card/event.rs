//! What befalls a cluster during a run, and what the writers felt of it.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::Signal;

use super::archive::Archive;
use super::figure::{Figure, Figures};
use crate::generator::{Second, Shared};
use crate::load::Load;
use crate::measurement::ACK_P99_LIMIT_MS;
use crate::rig::Rig;

const VICTIM: u32 = 2;
const SLOWNESS_MS: &str = "100";
const SURGE_FACTOR: u32 = 16;
const SURGE_TIME: Duration = Duration::from_secs(25);
const GOODPUT_SECONDS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    SlowDisk,
    SlowBroker,
    Kill,
    Replay,
    Surge,
    /// So many brokers, which had no replicas, become available. Nobody orders any move.
    Join(u16),
}

impl Event {
    /// Comes before there is a topic.
    pub fn prepare(self, rig: &Rig, load: &Load) -> Result<()> {
        self.newcomers(load).try_for_each(|id| drain(rig, &["drain", &id.to_string()]))
    }

    /// Returns by about `left` from now.
    pub fn strike(
        self,
        rig: &Rig,
        shared: &Shared,
        archive: Option<&Archive>,
        left: Duration,
    ) -> Result<Figures> {
        match self {
            Self::SlowDisk => slow(rig, &["--disk", "0"])?,
            Self::SlowBroker => slow(rig, &[])?,
            Self::Kill => rig.signal(VICTIM, Signal::KILL)?,
            Self::Replay => {
                let start = Instant::now();
                let bytes = archive.context("there is no history")?.replay(left)? as f64;
                return Ok([(Figure::Mbps, bytes / 1e6 / start.elapsed().as_secs_f64())].into());
            }
            Self::Surge => {
                shared.surge(SURGE_FACTOR);
                sleep(SURGE_TIME.min(left / 3));
                shared.surge(1);
            }
            Self::Join(_) => {
                for id in self.newcomers(&shared.load) {
                    drain(rig, &["drain", &id.to_string(), "--undo"])?;
                }
            }
        }
        Ok(Figures::new())
    }

    pub fn newcomers(self, load: &Load) -> impl Iterator<Item = u16> + use<> {
        (1..=load.brokers).rev().take(if let Self::Join(count) = self { count.into() } else { 0 })
    }

    /// Given the seconds before it, and those from it on.
    pub fn felt(self, calm: &[Second], since: &[Second]) -> Figures {
        let settling_seconds = match self {
            Self::SlowDisk | Self::SlowBroker => 4,
            Self::Kill => 2,
            Self::Replay | Self::Surge | Self::Join(_) => 0,
        };
        let after = Second::sum(&since[settling_seconds.min(since.len() - 1)..]);
        let mut figures = Figures::from([
            (Figure::After, after.ack_ms(0.99)),
            (Figure::Rise, after.ack_ms(0.99) / Second::sum(calm).ack_ms(0.99)),
            (Figure::Late, 100.0 * after.share_later_than(ACK_P99_LIMIT_MS)),
        ]);
        let goodput = goodput(since).filter(|_| self == Self::Surge);
        figures.extend(goodput.map(|it| (Figure::Goodput, 100.0 * it)));
        figures
    }
}

/// The lowest over the highest, among the intervals that begin and end with over a second's work
/// waiting. `None` if there are none.
fn goodput(seconds: &[Second]) -> Option<f64> {
    let (mut backlog, mut rates) = (0, Vec::new());
    for interval in seconds.chunks_exact(GOODPUT_SECONDS).map(Second::sum) {
        let before = backlog;
        backlog += interval.offered.cast_signed() - interval.answered.cast_signed();
        if before.min(backlog) > (interval.answered / GOODPUT_SECONDS as u64).cast_signed() {
            rates.push(interval.answered);
        }
    }
    let highest = seconds.chunks_exact(GOODPUT_SECONDS).map(|it| Second::sum(it).answered).max();
    Some(rates.into_iter().min()? as f64 / highest? as f64)
}

fn slow(rig: &Rig, disk: &[&str]) -> Result<()> {
    let cluster = rig.hawser().context("only Hawser's disks can be slowed")?;
    let fault = ["fault", "--http", &cluster.node(VICTIM).http];
    cluster.hawser(&[&fault, disk, &["slow", "--delay-ms", SLOWNESS_MS]].concat()).map(drop)
}

fn drain(rig: &Rig, words: &[&str]) -> Result<()> {
    let cluster = rig.hawser().context("only Hawser's brokers can be drained")?;
    cluster.hawser(&[words, &["--bootstrap", cluster.bootstrap()]].concat()).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn goodput_of(intervals: &[(u64, u64)]) -> Option<f64> {
        let second = |&(offered, answered)| {
            let mut second = Second::default();
            (second.offered, second.answered) = (offered, answered);
            vec![second; GOODPUT_SECONDS]
        };
        goodput(&Vec::from_iter(intervals.iter().flat_map(second)))
    }

    #[test]
    fn goodput_counts_only_while_a_backlog_remains() {
        let surge = [(200, 100), (200, 100), (10, 40), (10, 90), (10, 100), (10, 10)];
        assert_eq!(goodput_of(&surge), Some(0.4));
        assert_eq!(goodput_of(&[(200, 200), (10, 10)]), None);
    }
}
