//! Coverage-guided fuzz targets for every decoder of network or disk bytes.
//!
//! A target is two ordinary functions: one takes any bytes and panics if Hawser mishandles them, and
//! one makes well-formed inputs to start from. So the normal build compiles every target and the
//! normal tests run it, and only a fuzzing run needs libFuzzer. To add one, list it in [`TARGETS`].
//!
//! Targets recompute checksums, as an attacker would, so that the parsers behind them are reached.

mod admin;
mod batches;
mod cluster;
mod conversation;
mod coordinators;
mod credentials;
mod disk;
mod golden;
#[cfg(test)]
mod hostile;
mod logins;
mod migration;
mod mirrors;
mod objects;
mod patterns;
mod peers;
mod pieces;
mod requests;
mod settings;
mod stored;

use std::path::{Path, PathBuf};

/// Tells the libFuzzer program which target to run.
pub const TARGET_VARIABLE: &str = "HAWSER_FUZZ_TARGET";
/// No generated input is longer.
pub const MAX_INPUT_BYTES: usize = 4096;
const MIB: u64 = 1 << 20;

pub const TARGETS: &[Target] = &[
    requests::REQUEST,
    requests::CONSUMER_PROTOCOL,
    batches::RECORD_BATCH,
    mirrors::COPIED_BATCHES,
    mirrors::SOURCE_ANSWER,
    mirrors::TORN_LIST,
    logins::SASL,
    credentials::TOKEN,
    credentials::KEY_FILE,
    patterns::PATTERN,
    settings::NAME_RULES,
    settings::OFFSET_RESET,
    admin::HTTP_BODY,
    peers::PEER_MESSAGE,
    peers::QUORUM_MESSAGE,
    stored::CONTROLLER_LOG,
    stored::CONTROLLER_METADATA,
    stored::PRODUCER_STATE,
    disk::BROKER_DISK,
    disk::MENDED_DISK,
    disk::CHUNKED_CHECKPOINT,
    migration::OLD_DISK,
    migration::OLD_CONTROLLER_LOG,
    objects::TIERED_OBJECTS,
    coordinators::COORDINATOR_RECORDS,
    conversation::SERVED_REQUESTS,
    admin::SERVED_ADMIN,
];

pub struct Target {
    pub name: &'static str,
    run: fn(&[u8]),
    /// Made by today's encoders, so that they follow any change of format.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// The most that one input may make the code hold on Rust's heap at once.
    max_heap_bytes: u64,
}

impl Target {
    pub fn named(name: &str) -> Option<&'static Self> {
        TARGETS.iter().find(|target| target.name == name)
    }

    /// Panics if the input is mishandled.
    pub fn check(&self, input: &[u8]) {
        let peak = allocation_counter::measure(|| (self.run)(input)).bytes_max;
        assert!(peak <= self.max_heap_bytes, "{} bytes of input took {peak}", input.len());
    }

    /// The folder of the inputs that once made this target fail.
    pub fn regressions(&self) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions").join(self.name)
    }
}

/// Separates the parts of an input. Unlike a length, it survives an insertion into a part.
const SEPARATOR: &[u8] = b"\xfe\xfdNEXT";

fn join(parts: &[Vec<u8>]) -> Vec<u8> {
    parts.join(SEPARATOR)
}

fn split(mut input: &[u8]) -> Vec<&[u8]> {
    let mut parts = Vec::new();
    while let Some(at) = input.windows(SEPARATOR.len()).position(|it| it == SEPARATOR) {
        parts.push(&input[..at]);
        input = &input[at + SEPARATOR.len()..];
    }
    parts.push(input);
    parts
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn every_target_passes_its_seeds() {
        for target in TARGETS {
            let seeds = (target.seeds)();
            assert!(!seeds.is_empty(), "{} has no seed", target.name);
            seeds.iter().for_each(|seed| target.check(seed));
        }
    }

    /// libFuzzer can take very long to put such a number in just the right place.
    #[test]
    fn no_number_at_the_end_of_its_range_breaks_a_seed() {
        let extremes =
            [&i32::MAX.to_be_bytes()[..], &i32::MIN.to_be_bytes(), &i64::MAX.to_be_bytes()];
        // These have Kafka's fixed-width numbers, and need no cluster.
        for target in [requests::REQUEST, batches::RECORD_BATCH, coordinators::COORDINATOR_RECORDS]
        {
            for (seed, extreme) in (target.seeds)().iter().flat_map(|it| extremes.map(|n| (it, n)))
            {
                for at in 0..seed.windows(extreme.len()).len() {
                    target.check(&[&seed[..at], extreme, &seed[at + extreme.len()..]].concat());
                }
            }
        }
    }

    #[test]
    fn no_input_that_once_failed_fails_again() {
        for target in TARGETS {
            for file in fs::read_dir(target.regressions()).into_iter().flatten() {
                let path = file.unwrap().path();
                println!("{}", path.display());
                target.check(&fs::read(path).unwrap());
            }
        }
    }
}
