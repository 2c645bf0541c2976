//! Which of a batch's records have no key, so that a compacted topic can name them (KIP-467).

use std::ops::Range;

/// Records beyond this many runs are not named. Their producer learns of them when it sends them again.
const MAX_RUNS: usize = 8192;

/// Runs of records, by their index in the batch. Most batches have no run or one, which takes no
/// allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Keyless {
    earlier: Vec<Range<u32>>,
    last: Range<u32>,
}

impl Keyless {
    /// Indexes must come in ascending order.
    pub fn push(&mut self, index: u32) {
        if self.is_empty() {
            self.last = index..index + 1;
        } else if self.last.end == index {
            self.last.end += 1;
        } else if self.earlier.len() < MAX_RUNS {
            self.earlier.push(std::mem::replace(&mut self.last, index..index + 1));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.last.is_empty()
    }

    pub fn count(&self) -> usize {
        self.runs().map(|run| run.len()).sum()
    }

    pub fn indexes(&self) -> impl Iterator<Item = u32> {
        self.runs().flatten()
    }

    fn runs(&self) -> impl Iterator<Item = Range<u32>> {
        self.earlier.iter().chain([&self.last]).cloned()
    }
}
