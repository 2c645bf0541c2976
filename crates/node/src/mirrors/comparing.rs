//! Reads both sides of each partition whose copy is not trusted, and has them compared. The copying goes on meanwhile.
//!
//! # Invariant
//!
//! It has one read under way at a time, and holds a bounded amount of each side. Partitions that one side does not
//! serve hold up no others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use hawser_mirror::calls::{Answer, Call};
use hawser_mirror::comparison::{Comparison, Side};
use hawser_mirror::excerpts;
use hawser_mirror::fetcher::{Key, Task};
use hawser_mirror::survey::{is_hawser, isolation_at};
use hawser_mirror::topics::Selector;
use hawser_mirror::transactions::Crossing;
use hawser_model::metadata::{Halt, SourceTopicId};
use hawser_model::{Offset, Timestamp};
use hawser_protocol::peer::admin::MirrorChange;

use super::worker::{Assignment, Worker, now};
use crate::client::Remote;

const MOST_AT_ONCE: usize = 64;
/// Of each side, shared by the partitions that are being compared.
const READ_BYTES: usize = 16 << 20;
const IDLE_PAUSE: Duration = Duration::from_millis(250);
/// While a copy has yet to get what its source has.
const WAITING_PAUSE: Duration = Duration::from_millis(50);
/// A comparison that has not begun after this long gives its place to one that waits.
const LONGEST_BEGINNING: Duration = Duration::from_millis(200);

struct Underway {
    task: Task,
    began_at: Timestamp,
    has_begun: bool,
    copy_end: Offset,
    /// What it is to allow, if it is not to vouch for the copy.
    crossing: Option<Crossing>,
    comparison: Comparison,
}

struct Comparing<'a> {
    worker: &'a Worker,
    source: Remote,
    due: Vec<(Key, Task)>,
    underway: BTreeMap<Key, Underway>,
    /// The topics that the source has compacted, although their tasks may not say so.
    compacted: BTreeSet<SourceTopicId>,
    has_progressed: bool,
}

pub fn compare(worker: &Arc<Worker>, source: Remote, _: Selector) {
    let (due, underway, compacted, has_progressed) = Default::default();
    let mut it = Comparing { worker, source, due, underway, compacted, has_progressed };
    while worker.cluster().is_some() {
        let assignment = worker.assignment.lock().clone();
        it.choose(&assignment);
        let outcomes = [it.read_source(&assignment), it.read_copies(), it.conclude()];
        worker.note("comparing the copy with its source", outcomes.into_iter().collect());
        if std::mem::take(&mut it.has_progressed) {
            worker.trust.lock().comparison_steps += 1;
        } else {
            sleep(if it.underway.is_empty() { IDLE_PAUSE } else { WAITING_PAUSE });
        }
    }
}

impl Comparing<'_> {
    fn choose(&mut self, assignment: &Assignment) {
        let (trust, now) = (self.worker.trust.lock(), now());
        let is_current = |key: &Key, task: &Task| {
            let mut found = assignment.values().filter_map(|tasks| tasks.get(key));
            found.any(|it| (it.led, it.is_compacted) == (task.led, task.is_compacted))
        };
        self.underway.retain(|key, it| {
            is_current(key, &it.task) && trust.still_counts(it.task.led.partition, it.began_at)
        });
        if self.due.is_empty()
            && self.underway.values().filter(|it| it.has_begun).count() < MOST_AT_ONCE
        {
            let tasks = assignment.values().flat_map(|it| it.iter());
            let due = tasks
                .filter(|(key, it)| trust.is_due(it.led, now) && !self.underway.contains_key(key));
            self.due.extend(due.map(|(key, task)| (*key, task.clone())));
        }
        if !self.due.is_empty() {
            self.underway.retain(|_, it| it.has_begun || now - it.began_at < LONGEST_BEGINNING);
        }
        while self.underway.len() < MOST_AT_ONCE
            && let Some((key, task)) = self.due.pop()
        {
            if is_current(&key, &task) && trust.is_due(task.led, now) {
                let is_compacted = task.is_compacted || self.compacted.contains(&key.0);
                let (mut comparison, copy_end) = (Comparison::new(is_compacted), Offset::ZERO);
                let crossing = trust.awaited_crossing(task.led);
                comparison.crossed_at = crossing.map(|it| it.at);
                comparison.drops_keyless = !is_hawser(self.source.cluster());
                let new = Underway {
                    task,
                    began_at: now,
                    has_begun: false,
                    copy_end,
                    crossing,
                    comparison,
                };
                self.underway.entry(key).or_insert(new);
            }
        }
    }

    fn share(&self) -> u32 {
        (READ_BYTES / self.underway.len().max(4)) as u32
    }

    fn wanted(&self, side: Side) -> impl Iterator<Item = (Key, Offset)> {
        self.underway.iter().filter_map(move |(key, it)| Some((*key, it.comparison.wants(side)?)))
    }

    fn read_source(&mut self, assignment: &Assignment) -> Result<()> {
        // A fetch from before the source's start is not told where that is.
        for it in self.underway.values_mut() {
            let lag = self.worker.lag_by_partition.lock().get(&it.task.led.partition).copied();
            it.comparison.take_start(lag.map_or(Offset::ZERO, |it| it.source_start));
        }
        let mut outcome = Ok(());
        for (address, tasks) in assignment {
            let with_epoch = |(key, from)| Some((key, tasks.get(&key)?.source_epoch, from));
            let wanted = self.wanted(Side::Source).filter_map(with_epoch);
            let Some(request) = excerpts::request(wanted, self.share()) else { continue };
            let request = request.with_isolation_level(isolation_at(self.source.cluster()));
            let answer = self.source.call_at(address, &request, Remote::FETCH_VERSION);
            outcome = outcome.and(answer.map(|answer| {
                for (key, excerpt) in excerpts::of(answer, self.source.cluster()) {
                    if let Some(it) = self.underway.get_mut(&key) {
                        self.has_progressed |= it.has_begun && excerpt.chunk.is_some();
                        it.comparison.take(Side::Source, excerpt);
                    }
                }
            }));
        }
        outcome
    }

    fn read_copies(&mut self) -> Result<()> {
        let with_led = |(key, from)| (key, (self.underway[&key].task.led, from));
        let (keys, wanted): (Vec<_>, Vec<_>) = self.wanted(Side::Copy).map(with_led).unzip();
        if keys.is_empty() {
            return Ok(());
        }
        let answer = self.worker.home.call(Call::Read { wanted, max_bytes: self.share() });
        let Ok((Answer::Excerpts(excerpts), _)) = answer.blocking_recv() else {
            bail!("this broker has stopped")
        };
        for (key, excerpt) in keys.iter().zip(excerpts) {
            if let Some((it, excerpt)) = self.underway.get_mut(key).zip(excerpt) {
                self.has_progressed |= it.has_begun && excerpt.chunk.is_some();
                it.copy_end = excerpt.log.end;
                it.comparison.take(Side::Copy, excerpt);
            }
        }
        Ok(())
    }

    /// A partition whose halt is not recorded is still not trusted, and so is compared again.
    fn conclude(&mut self) -> Result<()> {
        let mut halts = Vec::new();
        self.underway.retain(
            |&(id, _),
             Underway {
                 task: Task { led, topic, .. },
                 began_at,
                 has_begun,
                 copy_end,
                 crossing,
                 comparison,
             }| {
                if !*has_begun && comparison.has_begun() {
                    (*has_begun, self.has_progressed) = (true, true);
                }
                match comparison.advance() {
                    Ok(false) => return true,
                    Ok(true) if let Some(it) = crossing => {
                        self.worker.trust.lock().allow(*led, *it)
                    }
                    Ok(true) => self.worker.trust.lock().find_equal(*led, *began_at),
                    Err(cause) => {
                        self.worker.trust.lock().doubt(led.partition, now());
                        let halt = (led.partition, (led.epoch, Halt { at: *copy_end, cause }));
                        // The source may have compacted the topic while this cluster did not look.
                        match (!comparison.is_compacted()).then(|| self.source.has_compacted(topic))
                        {
                            None | Some(Ok(false)) => halts.push(halt),
                            Some(Ok(true)) => _ = self.compacted.insert(id),
                            Some(Err(_)) => {}
                        }
                    }
                }
                self.has_progressed = true;
                false
            },
        );
        if !halts.is_empty() {
            self.worker.home.change(&self.worker.mirror.name, MirrorChange::Halt(halts))?;
        }
        Ok(())
    }
}
