//! Counts of rare events, which show that the runs reach what they are meant to test.

use std::collections::BTreeMap;
use std::fmt;

use hawser_protocol::kafka::ErrorCode;

#[derive(Clone, Debug, Default)]
pub struct Coverage {
    /// By event and Kafka's error code, which is 0 for anything but a refusal.
    counts: BTreeMap<(&'static str, i16), Count>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    times: u64,
    runs: u64,
}

impl Coverage {
    pub fn count(&mut self, event: &'static str) {
        self.count_code(event, 0);
    }

    pub fn count_if(&mut self, happened: bool, event: &'static str) {
        if happened {
            self.count(event);
        }
    }

    pub fn count_code(&mut self, event: &'static str, code: i16) {
        let count = self.counts.entry((event, code)).or_default();
        *count = Count { times: count.times + 1, runs: 1 };
    }

    pub fn times(&self, event: &'static str) -> u64 {
        self.counts.get(&(event, 0)).map_or(0, |count| count.times)
    }

    /// Adds the counts of other runs.
    /// Adds what a second cluster of the same run has done.
    pub fn add_to_this_run(&mut self, other: &Self) {
        self.add(other);
        self.counts.values_mut().for_each(|count| count.runs = 1);
    }

    pub fn add(&mut self, other: &Self) {
        for (key, more) in &other.counts {
            let count = self.counts.entry(*key).or_default();
            *count = Count { times: count.times + more.times, runs: count.runs + more.runs };
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:>10} {:>7}", "times", "seeds")?;
        for (&(event, code), Count { times, runs }) in &self.counts {
            match ErrorCode::try_from_code(code) {
                Some(code) => writeln!(f, "{times:>10} {runs:>7}  {event} {code:?}")?,
                None => writeln!(f, "{times:>10} {runs:>7}  {event}")?,
            }
        }
        Ok(())
    }
}
