//! Who says which scan lies at which offset, and whether their accounts agree.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};

use crate::{Program, Subject};

/// Padded, because a client does not compress what would not shrink.
pub fn scan(number: usize) -> String {
    format!("scan-{number:0200}")
}

/// A whole topic, as kcat reads it and prints it in `format`.
pub fn read_committed(cluster: &Subject, topic: &str, format: &str) -> Result<String> {
    let mut kcat = hawser_stock::kcat()?;
    kcat.args(["-C", "-b", &cluster.bootstrap(), "-t", topic, "-e", "-q", "-f", format]);
    Program::run(kcat.args(["-X", "check.crcs=true", "-X", "fetch.wait.max.ms=10"]), "")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    partition: u32,
    offset: u64,
}

/// The number of the scan at each place.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Ledger(BTreeMap<Place, usize>);

impl Ledger {
    /// From lines of `PARTITION OFFSET SCAN`. A line may be repeated, but never contradicted.
    pub fn parse(lines: &str) -> Result<Self> {
        let mut ledger = Self::default();
        for line in lines.lines() {
            let (place, number) = parse_line(line).with_context(|| format!("garbled: {line}"))?;
            let earlier = ledger.0.insert(place, number).unwrap_or(number);
            ensure!(earlier == number, "{place:?} held scan {earlier}, and then {number}");
        }
        Ok(ledger)
    }

    pub fn read(cluster: &Subject, topic: &str) -> Result<Self> {
        Self::parse(&read_committed(cluster, topic, "%p %o %s\n")?)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The offset after the last scan of a partition.
    pub fn end_of(&self, partition: u32) -> u64 {
        self.0.keys().rfind(|it| it.partition == partition).map_or(0, |it| it.offset + 1)
    }

    /// Each of these scans once and no other, in their order within each partition.
    pub fn check_holds_exactly(&self, scans: impl IntoIterator<Item = usize>) -> Result<()> {
        let mut missing: BTreeSet<usize> = scans.into_iter().collect();
        let mut latest = BTreeMap::new();
        for (place, number) in &self.0 {
            ensure!(missing.remove(number), "scan {number} at {place:?} is doubled or unwanted");
            let previous = latest.insert(place.partition, number);
            ensure!(previous < Some(number), "scan {number} at {place:?} follows {previous:?}");
        }
        ensure!(missing.is_empty(), "{} scans are lost, from {:?}", missing.len(), missing.first());
        Ok(())
    }

    pub fn check_same_as(&self, client: &Self) -> Result<()> {
        for place in self.0.keys().chain(client.0.keys()) {
            let (stored, reported) = (self.0.get(place), client.0.get(place));
            if stored != reported {
                bail!("at {place:?} the log has scan {stored:?}, but the client has {reported:?}");
            }
        }
        Ok(())
    }
}

fn parse_line(line: &str) -> Option<(Place, usize)> {
    let [partition, offset, value] = line.split(' ').collect::<Vec<_>>()[..] else { return None };
    let place = Place { partition: partition.parse().ok()?, offset: offset.parse().ok()? };
    let number = value.strip_prefix("scan-")?.parse().ok()?;
    (value == scan(number)).then_some((place, number))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ledger(numbers: &[usize]) -> Ledger {
        let line = |(offset, &number)| format!("0 {offset} {}\n", scan(number));
        Ledger::parse(&numbers.iter().enumerate().map(line).collect::<String>()).unwrap()
    }

    #[test]
    fn lost_doubled_reordered_and_misplaced_scans_are_all_caught() {
        assert!(ledger(&[0, 1, 2]).check_holds_exactly(0..3).is_ok());
        for wrong in [&[0, 1][..], &[0, 1, 1, 2], &[0, 2, 1], &[0, 1, 2, 3]] {
            assert!(ledger(wrong).check_holds_exactly(0..3).is_err(), "{wrong:?}");
            assert!(ledger(&[0, 1, 2]).check_same_as(&ledger(wrong)).is_err(), "{wrong:?}");
        }
    }
}
