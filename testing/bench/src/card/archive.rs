//! History of large batches, and readers that go through it again and again, checking every event.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::generator::{Generator, read_back};
use crate::load::Load;
use crate::page_cache;
use crate::rig::Rig;
use crate::traffic::{self, LONG_RETENTION, STOCK_REQUEST_TIMEOUT};

const READERS: usize = 4;
const GIGABYTES_EACH: f64 = 1.0;
/// Well within the time that a reader takes to come round again.
const EVICTION_INTERVAL: Duration = Duration::from_millis(200);

pub struct Archive {
    /// One for each reader, with one partition.
    topics: Vec<Generator>,
    /// The files that are kept out of the page cache.
    cold: Vec<PathBuf>,
}

impl Archive {
    pub fn fill(rig: &Rig, load: &Load, scale: f64) -> Result<Self> {
        let load = Load {
            partitions: 1,
            producers: 1,
            partitions_per_producer: 1,
            segment_age: None,
            ..load.clone().with_stock_segments()
        };
        let fill = |_| {
            let mut topic = traffic::generator(rig, &load, LONG_RETENTION, STOCK_REQUEST_TIMEOUT)?;
            traffic::fill(&mut topic, GIGABYTES_EACH * scale).map(|()| topic)
        };
        Ok(Self { topics: (0..READERS).map(fill).collect::<Result<_>>()?, cold: Vec::new() })
    }

    /// Every pass over what is in this folder now will go to the device.
    pub fn keep_cold(&mut self, dir: &Path) -> Result<()> {
        self.cold = page_cache::evict(dir)?;
        Ok(())
    }

    /// Returns the bytes that were read. Each reader ends its last pass, so this takes longer.
    pub fn replay(&self, duration: Duration) -> Result<u64> {
        let end = Instant::now() + duration;
        thread::scope(|scope| {
            let readers = self.topics.iter().map(Generator::shared).map(|topic| {
                let passes = (0..).take_while(move |_| Instant::now() < end);
                scope.spawn(|| passes.map(|_: u64| read_back(topic, 0)).sum::<Result<u64>>())
            });
            let readers = Vec::from_iter(readers);
            while !readers.iter().all(|reader| reader.is_finished()) {
                thread::sleep(EVICTION_INTERVAL);
                page_cache::evict_again(&self.cold)?;
            }
            readers.into_iter().map(|reader| reader.join().expect("a reader panicked")).sum()
        })
    }
}
