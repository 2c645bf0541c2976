//! Requests that decode, but make no sense, must not bring a node down.
//!
//! The scripts of `beside_kafka` leave a cluster with topics, groups and transactions in it. Their
//! requests are then sent again: in every version, in any order, and with bytes changed.
//! `MUTANTS=1000000 SEED=7` makes it a long run.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use hawser_clients::*;
use hawser_protocol::kafka::Request;
use rand::prelude::*;

use crate::beside_kafka::SCRIPTS;

const MUTANTS: u64 = 5000;
/// The length, key and version, which stay as they are.
const FIXED_BYTES: usize = 8;
/// Long polls and joins are left waiting.
const PATIENCE: Duration = Duration::from_millis(10);
const EXTREMES: [i64; 8] = [i64::MIN, i64::MAX, i64::MAX - 1, -2, -1, 0, 1, 2];

fn mutate(frame: &[u8], random: &mut SmallRng) -> Option<Bytes> {
    let mut bytes = frame.to_vec();
    for _ in 0..random.random_range(0..4) {
        let extreme = *EXTREMES.choose(random)?;
        let width = *[1, 2, 4, 8].choose(random)?;
        let number = if extreme.unsigned_abs() > 2 { extreme >> (64 - 8 * width) } else { extreme };
        let at = random.random_range(FIXED_BYTES..bytes.len());
        bytes.get_mut(at..at + width)?.copy_from_slice(&number.to_be_bytes()[8 - width..]);
    }
    let frame = Bytes::from(bytes);
    Request::decode(frame.slice(4..)).is_ok().then_some(frame)
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

#[test]
fn no_request_brings_a_node_down() -> Result<()> {
    let endure = |script| -> Result<()> {
        let cluster = Subject::hawser(1)?;
        let mut frames = Transcript::of(script, &cluster)?.frames;
        frames.retain(|frame| frame.len() < 1000);
        let mut random = SmallRng::seed_from_u64(setting("SEED", 0));
        let mutants = std::iter::repeat_with(|| mutate(frames.choose(&mut random)?, &mut random));
        let mutants = mutants.flatten().take(setting("MUTANTS", MUTANTS) as usize);

        let admin = cluster.admin();
        let mut connection = admin.connect(1)?;
        for frame in frames.iter().cloned().chain(mutants) {
            connection.set_patience(PATIENCE)?;
            if !matches!(connection.send_bytes(&frame).and(connection.receive()), Ok(Some(_))) {
                connection = admin.connect(1)?;
            }
        }
        admin.create_topic("afterwards", 1)?;
        Program::run(
            hawser_stock::kcat()?.args(["-Pt", "afterwards", "-b", &cluster.bootstrap()]),
            "alive",
        )?;
        cluster.finish()
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = SCRIPTS.iter().map(|&it| scope.spawn(move || endure(it))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no panic"))
    })
}
