//! The lines in which a promotion says what may be missing, and what the metadata keeps of them.

use std::collections::BTreeMap;

use hawser_mirror::progress::Report;
use hawser_model::Offset;
use hawser_model::metadata::Findings;

use crate::show;

const FROM_FORKS: &str =
    "whatever the source has beyond the offsets at which the copies were promoted";

/// An offset for each partition, by topic.
pub type Forks = BTreeMap<String, Vec<Offset>>;

/// What an earlier run has found to be missing, if it came so far.
pub fn concluded(reports: &[Report]) -> Option<Vec<String>> {
    let mut lines = reports[0].about.as_ref()?.findings.missing.clone()?;
    // The offsets of a wide mirror are stored only as numbers.
    if lines.iter().any(|it| it == FROM_FORKS) {
        lines.retain(|it| it != FROM_FORKS);
        lines.splice(..0, from_on(&reports[0].forks));
    }
    Some(lines)
}

/// What is stored of the lines that say what may be missing, which begin with the `offsets`. It has a limit.
pub fn stored(offsets: Vec<String>, others: impl Iterator<Item = String>) -> Vec<String> {
    let is_wide = offsets.iter().map(String::len).sum::<usize>() > Findings::MOST_MISSING_BYTES / 4;
    let lines =
        if is_wide { vec![FROM_FORKS.to_owned()] } else { offsets }.into_iter().chain(others);
    // The controller must find room for the line that counts the rest.
    Findings::shortened(lines.collect(), Findings::MOST_MISSING_BYTES - 100)
}

pub fn from_on(forks: &Forks) -> impl Iterator<Item = String> {
    forks.iter().map(|(name, offsets)| {
        format!(
            "{name}: whatever the source has from these offsets on, by partition: {}",
            show::list(offsets)
        )
    })
}
