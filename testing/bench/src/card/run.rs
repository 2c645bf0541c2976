//! One run of one row on one system, as a line that people and `card-sum` both read.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result, anyhow, ensure};
use clap::ValueEnum;

use super::figure::{Figure, Figures, Mark};
use super::rows::ROWS;
use crate::table::name_of;

/// A turn is spoilt if, in any of its runs, the host stole more than this percentage...
pub const STOLEN_LIMIT: f64 = 5.0;
/// ...or the generator's p99 of lag, which counts as the brokers' wait, was over this many ms.
pub const LAG_LIMIT_MS: f64 = 20.0;
const FAILED: &str = "failed: ";
const REASON_CHARACTERS: usize = 200;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Run {
    pub row: String,
    pub system: String,
    pub figures: Figures,
    pub marks: BTreeSet<Mark>,
    /// A run that failed has no figures.
    pub failure: Option<String>,
}

impl Run {
    pub const PREFIX: &str = "run: ";

    pub fn is_spoilt(&self) -> bool {
        let exceeds = |figure, limit| self.figures.get(&figure).is_some_and(|&it| it > limit);
        exceeds(Figure::Stolen, STOLEN_LIMIT) || exceeds(Figure::Lag, LAG_LIMIT_MS)
    }
}

impl fmt::Display for Run {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}{} {}", Self::PREFIX, self.row, self.system)?;
        if let Some(reason) = &self.failure {
            let reason = reason.chars().map(|it| if it.is_control() { ' ' } else { it });
            return write!(out, " {FAILED}{}", String::from_iter(reason.take(REASON_CHARACTERS)));
        }
        for (&figure, &value) in &self.figures {
            let decimals = [100.0, 10.0].iter().filter(|&&limit| value < limit).count();
            write!(out, " {}={value:.decimals$}", name_of(figure))?;
        }
        self.marks.iter().try_for_each(|&mark| write!(out, " {}", name_of(mark)))
    }
}

impl FromStr for Run {
    type Err = Error;

    fn from_str(line: &str) -> Result<Self> {
        let line = line.strip_prefix(Self::PREFIX).context("this is no run")?;
        let (line, failure) = match line.split_once(FAILED) {
            Some((line, reason)) => (line, Some(reason.into())),
            None => (line, None),
        };
        let mut words = line.split_whitespace();
        let (row, system) = words.next().zip(words.next()).context("it lacks a row or a system")?;
        ensure!(ROWS.iter().any(|it| it.name == row), "there is no row {row}");
        let mut run = Self { row: row.into(), system: system.into(), failure, ..Self::default() };
        for word in words {
            match word.split_once('=') {
                Some((name, value)) => _ = run.figures.insert(named(name)?, value.parse()?),
                None => _ = run.marks.insert(named(word)?),
            }
        }
        let is_whole = run.failure.is_some() || run.figures.contains_key(&Figure::Stolen);
        ensure!(is_whole, "it is cut short, since it does not say how much CPU was stolen");
        Ok(run)
    }
}

fn named<T: ValueEnum>(name: &str) -> Result<T> {
    T::from_str(name, false).map_err(|_| anyhow!("{name} is no figure or mark"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_reads_back_as_it_was_written() {
        for line in [
            "run: fleet new rate=60012 p50=15.7 p999=inf stolen=0.25 reduced readers-late",
            "run: depot kafka failed: partition 3: offset=7 is corrupt",
        ] {
            assert_eq!(line.parse::<Run>().unwrap().to_string(), line);
        }
    }

    #[test]
    fn a_damaged_line_is_refused() {
        for line in ["fleet", "feet a stolen=1", "fleet a p50=1", "fleet a stolen=1 redu"] {
            assert!(format!("run: {line}").parse::<Run>().is_err(), "{line}");
        }
    }
}
