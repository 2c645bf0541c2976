//! Finds out how far the source has compacted each partition that this broker leads. See [`hawser_mirror::compaction`].

use std::collections::BTreeMap;
use std::sync::Arc;

use hawser_mirror::calls::{Answer, Call, Led};
use hawser_mirror::compaction::{SAMPLE_BYTES, Sampling, Successors};
use hawser_mirror::excerpts;
use hawser_mirror::fetcher::Key;
use hawser_mirror::survey::isolation_at;
use hawser_mirror::topics::Selector;

use super::topics::repeat;
use super::worker::{Worker, now};
use crate::client::Remote;

/// From each of the source's brokers.
const MOST_AT_ONCE: usize = 128;
const SEARCH_BYTES: u32 = 4 << 20;

pub fn sample(worker: &Arc<Worker>, mut source: Remote, _: Selector) {
    let mut known = BTreeMap::<Key, Sampling>::new();
    repeat(worker, "finding how far the source has compacted", |_| {
        let (assignment, mut outcome) = (worker.assignment.lock().clone(), Ok(()));
        known.retain(|key, _| assignment.values().any(|it| it.contains_key(key)));
        for (address, tasks) in &assignment {
            let compacted = tasks.iter().filter(|(_, it)| it.is_compacted);
            let due = compacted.map(|(key, _)| (known.entry(*key).or_default().due_at, *key));
            let mut due = Vec::from_iter(due.filter(|(at, _)| *at <= now()));
            due.sort_unstable();
            let wanted = due.into_iter().filter_map(|(_, key)| {
                let lag = *worker.lag_by_partition.lock().get(&tasks[&key].led.partition)?;
                Some((key, known.get_mut(&key)?.next(lag.source_start, now())))
            });
            let wanted = BTreeMap::from_iter(wanted.take(MOST_AT_ONCE));
            let rows = wanted.iter().map(|(key, from)| (*key, tasks[key].source_epoch, *from));
            let Some(request) = excerpts::request(rows, SAMPLE_BYTES) else { continue };
            let request = request.with_isolation_level(isolation_at(source.cluster()));
            let answer = source.call_at(address, &request, Remote::FETCH_VERSION);
            outcome = outcome.and(answer.map(|answer| {
                let found = excerpts::of(answer, source.cluster()).filter_map(|(key, excerpt)| {
                    let (from, it) = wanted.get(&key).zip(known.get_mut(&key))?;
                    if let Some(mut successors) = it.take(*from, excerpt) {
                        let began_at = now();
                        search(worker, tasks[&key].led, &mut successors);
                        it.conclude(&successors, now() - began_at);
                    }
                    Some((tasks[&key].led, it.compacted))
                });
                drop(worker.home.call(Call::AllowCompaction(found.collect())));
            }));
        }
        outcome
    });
}

/// Its reads begin small, since the copy mostly has no more than the sample.
fn search(worker: &Worker, led: Led, successors: &mut Successors) {
    let mut max_bytes = SAMPLE_BYTES;
    let mut read = |from| {
        max_bytes = (2 * max_bytes).min(SEARCH_BYTES);
        match worker.home.call(Call::Read { wanted: vec![(led, from)], max_bytes }).blocking_recv()
        {
            Ok((Answer::Excerpts(mut found), _)) => found.pop()?,
            _ => None,
        }
    };
    while read(successors.next).and_then(|it| successors.take(it)).is_some() {}
}
