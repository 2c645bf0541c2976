//! `layouts DIR [COPIES] [HISTORY_MIB]` measures each layout on the disk that holds DIR.
//! Every output line is `layout measure value`.

mod layouts;

use std::path::Path;
use std::time::{Duration, Instant};

use layouts::{Append, Journaled, Layout, MIB, OwnFiles, Shared};

const SMALL: usize = 1024;
const LARGE: usize = 512 * 1024;

struct Random(u64);

impl Random {
    fn fraction(&mut self) -> f64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 11) as f64 / (1u64 << 53) as f64
    }
}

struct Traffic<'a> {
    /// Running totals of the copies' shares.
    zipf: Vec<f64>,
    random: Random,
    noise: &'a [u8],
}

impl<'a> Traffic<'a> {
    fn append(&mut self, size: usize) -> Append<'a> {
        let at = (self.random.fraction() * (self.noise.len() - size) as f64) as usize;
        let point = self.random.fraction() * self.zipf[self.zipf.len() - 1];
        (self.zipf.partition_point(|&total| total < point), &self.noise[at..at + size])
    }

    fn round(&mut self, size: usize, total: usize) -> Vec<Append<'a>> {
        (0..total / size).map(|_| self.append(size)).collect()
    }
}

/// Open loop, Poisson arrivals. Returns the p50 and p99 wait in milliseconds.
fn waits(layout: &mut dyn Layout, traffic: &mut Traffic, rate: f64) -> (f64, f64) {
    let (start, mut next, mut waits) = (Instant::now(), 0.0, Vec::new());
    while next < 12.0 {
        std::thread::sleep(Duration::from_secs_f64(next).saturating_sub(start.elapsed()));
        let (now, mut due) = (start.elapsed().as_secs_f64(), Vec::new());
        while next <= now && due.len() < 8 * MIB / SMALL {
            due.push(next);
            next -= (1.0 - traffic.random.fraction()).ln() / rate;
        }
        layout.commit(&traffic.round(SMALL, due.len() * SMALL));
        let now = start.elapsed().as_secs_f64();
        waits.extend(due.iter().map(|due| (now - due) * 1e3));
    }
    waits.sort_by(f64::total_cmp);
    (waits[waits.len() / 2], waits[waits.len() * 99 / 100])
}

/// Rounds back to back, deferred work included. Returns MB/s.
fn flood(layout: &mut dyn Layout, traffic: &mut Traffic, size: usize, round: usize) -> f64 {
    let (start, mut bytes) = (Instant::now(), 0);
    while start.elapsed().as_secs() < 5 && bytes < 1024 * MIB {
        layout.commit(&traffic.round(size, round));
        bytes += round;
    }
    layout.settle();
    bytes as f64 / 1e6 / start.elapsed().as_secs_f64()
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let number = |at: usize, default| arguments.get(at).map_or(default, |it| it.parse().unwrap());
    let (dir, copies, history) =
        (&Path::new(&arguments[1]).join("layouts"), number(2, 35), number(3, 256));
    let mut random = Random(std::process::id().into());
    let noise: Vec<u8> = (0..8 * MIB).map(|_| (random.fraction() * 256.0) as u8).collect();
    let total = |ranks| (1..=ranks).map(|rank| (rank as f64).powf(-0.8)).sum();
    let zipf = (1..=copies).map(total).collect();
    let traffic = &mut Traffic { zipf, random, noise: &noise };
    let fresh = |name: &str| -> Box<dyn Layout> {
        std::fs::remove_dir_all(dir).ok();
        std::fs::create_dir_all(dir).unwrap();
        match name {
            "journal" => Box::new(Journaled::new(dir, copies, true, false)),
            "journal-buffered" => Box::new(Journaled::new(dir, copies, false, false)),
            "journal-bypass" => Box::new(Journaled::new(dir, copies, true, true)),
            "shared" => Box::new(Shared::new(dir, copies, true)),
            "shared-growing" => Box::new(Shared::new(dir, copies, false)),
            _ => Box::new(OwnFiles::new(dir, copies)),
        }
    };
    for name in ["journal", "journal-buffered", "journal-bypass", "shared", "own-files"] {
        let layout = &mut *fresh(name);
        if name != "journal-bypass" {
            let (p50, p99) = waits(layout, traffic, 2500.0);
            println!("{name} p50_ms {p50:.2}\n{name} p99_ms {p99:.2}");
            layout.settle();
            println!("{name} small_MB/s {:.1}", flood(layout, traffic, SMALL, MIB));
        }
        println!("{name} large_MB/s {:.1}", flood(layout, traffic, LARGE, 4 * MIB));
    }
    // Own files hold history just as the journal's segments do.
    for name in ["journal", "shared-growing"] {
        let layout = &mut *fresh(name);
        (0..history / 4).for_each(|_| layout.commit(&traffic.round(SMALL, 4 * MIB)));
        let mut timed = |what: &str, work: &dyn Fn(&mut dyn Layout) -> usize| {
            layout.settle();
            let start = Instant::now();
            let megabytes = work(layout) as f64 / 1e6;
            let millis = start.elapsed().as_secs_f64() * 1e3;
            println!("{name} {what}_ms {millis:.0}\n{name} {what}_MB {megabytes:.1}");
        };
        timed("read_busy", &|layout| layout.read(0));
        timed("read_quiet", &|layout| layout.read(copies - 1));
        timed("move_out", &|layout| layout.read(copies / 4));
        timed("expire", &|layout| layout.keep_only(&|copy| copy % 5 == 4));
    }
    std::fs::remove_dir_all(dir).unwrap();
}
