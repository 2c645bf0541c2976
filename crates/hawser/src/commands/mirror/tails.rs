//! Finds the last records that a copy has of its source, for [`hawser_model::metadata::Origin::tails`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use hawser_mirror::history::{Tail, Wanted};
use hawser_model::Offset;

use crate::remote::Target;

const READ_AT_ONCE: usize = 256;
/// How many offsets before the fork each read begins, until one finds a record that compaction will keep.
const STEPS_BACK: [u64; 4] = [2, 32, 512, 8192];
/// A promotion waits no longer. A partition that is left out may only have a reversal list more than was lost.
const PATIENCE: Duration = Duration::from_secs(2);

pub fn before(
    target: &Target,
    forks: &BTreeMap<String, Vec<Offset>>,
) -> BTreeMap<String, BTreeSet<u64>> {
    let (began, mut tails) = (Instant::now(), BTreeMap::<_, BTreeSet<_>>::new());
    let Ok(mut here) = target.remote() else { return tails };
    let all = forks.iter().flat_map(|(topic, it)| (0..).zip(it).map(move |it| (topic, it, 0)));
    let mut due = VecDeque::from_iter(all.filter(|(_, (_, fork), _)| **fork > Offset::ZERO));
    while !due.is_empty() && began.elapsed() < PATIENCE {
        let asked = Vec::from_iter(due.drain(..due.len().min(READ_AT_ONCE)));
        let wanted = Vec::from_iter(asked.iter().map(|&(topic, (index, fork), step)| {
            let from = Offset::new(fork.get().saturating_sub(STEPS_BACK[step]));
            Wanted { topic: topic.clone(), index, from }
        }));
        for ((topic, (index, fork), step), found) in
            asked.into_iter().zip(here.read(&wanted).unwrap_or_default())
        {
            let tail = found.map(|(_, it)| Tail::of(index, &it, *fork)).unwrap_or_default();
            tails.entry(topic.clone()).or_default().extend(tail.last.iter().chain(&tail.lasting));
            if tail.lasting.is_none() && step + 1 < STEPS_BACK.len() {
                due.push_back((topic, (index, fork), step + 1));
            }
        }
    }
    tails
}
