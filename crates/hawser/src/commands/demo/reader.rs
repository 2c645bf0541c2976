//! Reads the scans back and counts them: as they come, or all at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use hawser_protocol::batch::Batch;

use super::scan::{PARTITIONS, TOPIC, Tally};
use crate::remote::{self, Brokers, Group, Isolation, Offsets, Position, Target};

const GROUP: Group = Group("billing");
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Reader<'a> {
    brokers: Brokers<'a>,
    next: Offsets,
    tally: Tally,
}

/// A reader on a thread of its own, which commits its offsets as it goes.
pub struct Billing {
    is_finishing: Arc<AtomicBool>,
    thread: JoinHandle<Result<Tally>>,
}

impl Billing {
    pub fn start(target: &Arc<Target>) -> Self {
        let is_finishing = Arc::new(AtomicBool::new(false));
        let (target, is_told) = (Arc::clone(target), Arc::clone(&is_finishing));
        let thread = std::thread::spawn(move || {
            let mut reader = Reader::new(&target)?;
            while !is_told.load(Relaxed) {
                reader.poll()?;
                GROUP.commit(&mut reader.brokers, TOPIC, &reader.next)?;
                std::thread::sleep(POLL_INTERVAL);
            }
            reader.read_to_end()
        });
        Self { is_finishing, thread }
    }

    /// Reads whatever is left.
    pub fn finish(self) -> Result<Tally> {
        self.is_finishing.store(true, Relaxed);
        self.thread.join().expect("the reader does not panic")
    }
}

impl<'a> Reader<'a> {
    pub fn read_all(target: &'a Target) -> Result<Tally> {
        Self::new(target)?.read_to_end()
    }

    fn new(target: &'a Target) -> Result<Self> {
        let next = (0..PARTITIONS as i32).map(|index| (index, 0)).collect();
        Ok(Self { brokers: Brokers::of(target)?, next, tally: Tally::default() })
    }

    fn read_to_end(mut self) -> Result<Tally> {
        let all: Vec<_> = self.next.keys().copied().collect();
        let locate =
            |it: &mut Brokers| it.locate(TOPIC, &all, Position::END, Isolation::Everything);
        let ends = self.brokers.retry(locate)?;
        while ends.iter().any(|(index, end)| self.next[index] < *end) {
            self.poll()?;
        }
        Ok(self.tally)
    }

    /// Fetching is tried again until it works. A count that goes wrong is not.
    fn poll(&mut self) -> Result<()> {
        let (next, mut batches) = (&mut self.next, Vec::new());
        self.brokers.retry(|brokers| {
            for (leader, indexes) in brokers.by_leader(TOPIC, next.keys().copied())? {
                let wanted = indexes.into_iter().map(|index| (index, next[&index]));
                for fetched in brokers.fetch(leader, TOPIC, wanted, Isolation::Everything)? {
                    remote::check(fetched.error_code)?;
                    for batch in Batch::parse_all(fetched.records.unwrap_or_default())? {
                        next.insert(fetched.partition_index, batch.header.end().to_wire());
                        batches.push(batch);
                    }
                }
            }
            Ok(())
        })?;
        for batch in batches {
            for record in batch.records()?.iter() {
                self.tally.count(record.value.unwrap_or_default())?;
            }
        }
        Ok(())
    }
}
