//! Draws topics' configs from a seed.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::history::Configs;

/// Each age either passes within a run, or is six hours and passes only on a wrong clock.
const CHOICES: &[(&str, &[&str])] = &[
    ("cleanup.policy", &["delete", "compact", "compact,delete", "compact,delete"]),
    ("retention.ms", &["1000", "10000", "21600000", "21600000", "-1"]),
    ("retention.bytes", &["20000", "200000", "-1", "-1", "-1"]),
    ("segment.ms", &["300", "1000", "5000"]),
    ("segment.bytes", &["2048", "16384", "524288", "1073741824"]),
    ("delete.retention.ms", &["0", "3000", "21600000"]),
    ("min.compaction.lag.ms", &["0", "0", "0", "3000", "21600000"]),
    ("min.cleanable.dirty.ratio", &["0.01", "0.5"]),
    ("message.timestamp.type", &["CreateTime", "LogAppendTime"]),
];

/// The configs that a topic is created with, and the generator of its later ones.
pub fn first_configs(topic: &str, seed: u64, tiers: bool) -> (Configs, StdRng) {
    let seed = topic.bytes().fold(seed, |seed, byte| seed.rotate_left(8) ^ u64::from(byte));
    let mut rng = StdRng::seed_from_u64(seed);
    (draw(&mut rng, tiers), rng)
}

pub fn draw(rng: &mut StdRng, tiers: bool) -> Configs {
    let choose = |&(name, values): &(&str, &[&str])| {
        (name.to_owned(), (*values.choose(rng).expect("there are choices")).to_owned())
    };
    CHOICES.iter().map(choose).chain(tiered().filter(|_| tiers)).collect()
}

pub fn tiered() -> impl Iterator<Item = (String, String)> {
    let configs = [
        ("cleanup.policy", "delete"),
        ("remote.storage.enable", "true"),
        ("local.retention.ms", "500"),
        ("segment.ms", "700"),
    ];
    configs.into_iter().map(|(name, value)| (name.to_owned(), value.to_owned()))
}
