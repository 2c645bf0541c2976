//! Leaves to the operator the copied transactions that a forced promotion cannot show to be whole.
//!
//! # Invariant
//!
//! They are in doubt before any topic takes writes, and no request has more than [`MOST_AT_ONCE`] of them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use hawser_mirror::endings::{self, Endings};
use hawser_mirror::survey::Survey;
use hawser_model::Offset;
use hawser_node::api;
use hawser_protocol::peer::admin::{Doubted, MirrorChange};

use super::missing::Forks;
use super::{change, some_of};
use crate::remote::{Brokers, HttpPort, Target};

const MOST_AT_ONCE: usize = 10_000;
/// A copy that has long been behind has much to read.
const PATIENCE: Duration = Duration::from_secs(24 * 3600);

/// Asks all brokers at once, and leaves out those that fail.
fn ask_each<T: Send>(
    target: &Target,
    ask: impl Fn(&HttpPort) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let mut brokers = Brokers::of(target)?;
    let ports =
        Vec::from_iter(brokers.ids().into_iter().filter_map(|id| brokers.http_port(id).ok()));
    Ok(std::thread::scope(|scope| {
        let asking = Vec::from_iter(ports.iter().map(|port| scope.spawn(|| ask(port))));
        asking.into_iter().filter_map(|it| it.join().expect("asking does not panic").ok()).collect()
    }))
}

/// Has the brokers record what only their memory has. A failure only leaves more in doubt.
pub fn record_cuts(target: &Target, mirror: &str) {
    _ = ask_each(target, |port| target.post::<()>(port, api::MIRROR_CUTS, &mirror));
}

/// For a mirror that is not running, and has these `topics`. Returns those that are in doubt, and says what it could not search.
pub fn find_and_record<'a>(
    target: &Target,
    mirror: &str,
    (copy, topics): (&Survey, impl Iterator<Item = &'a String>),
    missing: &mut Vec<String>,
) -> Result<Vec<Doubted>> {
    let copies = topics.filter_map(|name| copy.topics.get_key_value(name));
    let partitions =
        Vec::from_iter(copies.flat_map(|(name, it)| {
            (0..it.ends.len() as u32).map(move |index| (name, it.id, index))
        }));
    if partitions.len() < 2 {
        return Ok(Vec::new());
    }
    record_cuts(target, mirror);
    let (path, mut found) = (api::filled(api::MIRROR_ENDINGS, &[&mirror]), BTreeMap::new());
    // A leader may change meanwhile.
    for _ in 0..2 {
        if found.len() < partitions.len() {
            let answers: Vec<BTreeMap<String, BTreeMap<u32, Endings>>> =
                ask_each(target, |port| target.get(port, &path, PATIENCE))?;
            for (topic, led) in answers.into_iter().flatten() {
                found.extend(led.into_iter().map(|(index, it)| ((topic.clone(), index), it)));
            }
        }
    }
    let mut unsearched = Vec::new();
    let all = Vec::from_iter(partitions.iter().map(|&(name, _, index)| {
        found.remove(&(name.clone(), index)).unwrap_or_else(|| {
            unsearched.push(format!("{name}-{index}"));
            Endings::default()
        })
    }));
    missing.extend((!unsearched.is_empty()).then(|| {
        format!(
            "the rest of any transaction in {}, which could not be searched",
            some_of(&unsearched)
        )
    }));
    let doubted = partitions.into_iter().zip(endings::in_doubt(&all));
    let doubted = doubted.map(|((_, topic, partition), transactions)| Doubted {
        topic,
        partition,
        transactions,
    });
    let doubted = Vec::from_iter(doubted);
    record(target, mirror, &doubted).map(|_| doubted)
}

/// Takes each partition's offset back to its first transaction in doubt. An abort hides that, so neither the list of
/// what may be missing nor a reversal may count it as copied.
pub fn lower(offsets: &mut Forks, copy: &Survey, doubted: &[Doubted]) {
    let names = BTreeMap::from_iter(copy.topics.iter().map(|(name, it)| (it.id, name)));
    for Doubted { topic, partition, transactions } in doubted {
        let own =
            names.get(topic).and_then(|it| offsets.get_mut(*it)?.get_mut(*partition as usize));
        if let Some(offset) = own {
            *offset = transactions.iter().map(|it| it.1.start).fold(*offset, Offset::min);
        }
    }
}

/// Returns how many there are.
pub fn record(target: &Target, mirror: &str, all: &[Doubted]) -> Result<usize> {
    pages(all).into_iter().try_for_each(|it| change(target, mirror, MirrorChange::Doubt(it)))?;
    Ok(all.iter().map(|it| it.transactions.len()).sum())
}

fn pages(all: &[Doubted]) -> Vec<Vec<Doubted>> {
    let (mut pages, mut room) = (Vec::<Vec<_>>::new(), 0);
    for &Doubted { topic, partition, ref transactions } in all {
        for part in transactions.chunks(MOST_AT_ONCE) {
            if part.len() > room {
                pages.push(Vec::new());
                room = MOST_AT_ONCE;
            }
            room -= part.len();
            pages.last_mut().expect("one was begun").push(Doubted {
                topic,
                partition,
                transactions: part.to_vec(),
            });
        }
    }
    pages
}

#[cfg(test)]
mod tests {
    use hawser_model::ProducerId;
    use hawser_model::metadata::SourceTopicId;

    use super::*;

    #[test]
    fn no_request_grows_with_the_producers_or_the_partitions() {
        let doubted = |partition, producers: u64| {
            let offsets = Offset::new(1 << 50)..Offset::new(1 << 51);
            let transactions = (0..producers)
                .map(|it| (ProducerId::new((1 << 61) + it), offsets.clone()))
                .collect();
            Doubted { topic: SourceTopicId((u64::MAX, 1 << 20)), partition, transactions }
        };
        let all = Vec::from_iter(
            (0..200_000).map(|it| doubted(it, if it < 2 { 60_000 } else { u64::from(it % 2) })),
        );

        let pages = pages(&all);

        let count = |all: &[Doubted]| all.iter().map(|it| it.transactions.len()).sum::<usize>();
        assert_eq!(count(&pages.concat()), count(&all));
        assert!(pages.iter().all(|it| serde_json::to_vec(it).unwrap().len() < 2 << 20));
    }
}
