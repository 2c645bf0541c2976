//! What the trucks send, and the check that it all arrived exactly once.

use anyhow::{Context, Result, ensure};

pub const TRUCKS: usize = 40;
pub const TOPIC: &str = "scans";
pub const PARTITIONS: u32 = 24;
pub const REPLICATION_FACTOR: u16 = 3;
const SCAN_BYTES: usize = 500;

/// Its bytes follow from its two numbers, so a reader can tell if any has changed.
#[derive(Clone, Copy)]
pub struct Scan {
    pub truck: usize,
    /// Counts the truck's scans.
    pub serial: u64,
}

/// How many scans of each truck have been read.
pub struct Tally(Vec<u64>);

impl Scan {
    pub fn text(self) -> String {
        let mut text = format!("truck {} scan {} label ", self.truck, self.serial);
        let word = format!("{:016x}", self.serial.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        text.extend(word.chars().cycle().take(SCAN_BYTES - text.len()));
        text
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(bytes).ok()?.split(' ');
        let scan = Self { truck: words.nth(1)?.parse().ok()?, serial: words.nth(1)?.parse().ok()? };
        (scan.truck < TRUCKS && scan.text().as_bytes() == bytes).then_some(scan)
    }
}

impl Default for Tally {
    fn default() -> Self {
        Self(vec![0; TRUCKS])
    }
}

impl Tally {
    /// Fails unless it is the very next scan of its truck.
    pub fn count(&mut self, record: &[u8]) -> Result<()> {
        let Scan { truck, serial } = Scan::parse(record).context("a scan is corrupt")?;
        let due = self.0[truck];
        ensure!(serial == due, "truck {truck}'s scan {serial} came where scan {due} was due");
        self.0[truck] += 1;
        Ok(())
    }

    pub fn check_against(&self, sent: &[u64]) -> Result<()> {
        for (truck, (read, sent)) in self.0.iter().zip(sent).enumerate() {
            ensure!(read == sent, "truck {truck} sent {sent} scans, and {read} were read");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(serials: &[u64], sent: u64) -> Result<()> {
        let mut tally = Tally::default();
        for &serial in serials {
            tally.count(Scan { truck: 0, serial }.text().as_bytes())?;
        }
        tally.check_against(&[sent])
    }

    #[test]
    fn a_scan_that_is_lost_repeated_reordered_or_corrupt_fails_the_count() {
        assert!(check(&[0, 1, 2], 3).is_ok());
        for serials in [&[0, 2][..], &[0, 1], &[0, 1, 1, 2], &[0, 2, 1], &[0, 1, 2, 3]] {
            assert!(check(serials, 3).is_err(), "{serials:?} passed");
        }
        let mut corrupt = Scan { truck: 0, serial: 0 }.text().into_bytes();
        corrupt[SCAN_BYTES - 1] ^= 1;
        assert!(Tally::default().count(&corrupt).is_err());
    }
}
