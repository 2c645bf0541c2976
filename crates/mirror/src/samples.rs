//! A source's listings leave out what the user may not describe. So it is asked about names that match the pattern.

use regex_lite::Regex;
use regex_syntax::ParserBuilder;
use regex_syntax::hir::literal::{Extractor, Literal};

/// Names with consecutive hashes reach every partition of `__consumer_offsets`, if it has no more than this.
const MOST_COORDINATOR_PARTITIONS: u32 = 31 * 31;
/// Into how many names or prefixes a pattern is spelt out, besides one for each of its bytes.
const MOST_PREFIXES: usize = 1000;

/// Names that stand for all that a pattern matches. A user who may describe these may describe those.
#[derive(Debug)]
pub struct Samples {
    pub names: Vec<String>,
    /// Whether the pattern matches no other name. Otherwise the samples miss one that is denied by name.
    pub are_all: bool,
    /// Each other name that matches begins with one of these.
    pub prefixes: Vec<String>,
}

impl Samples {
    /// Each group that matches shares its coordinator with one of these.
    pub fn of_groups(pattern: &str) -> Self {
        Self::of(pattern, MOST_COORDINATOR_PARTITIONS)
    }

    pub fn of_topics(pattern: &str) -> Self {
        Self::of(pattern, 1)
    }

    fn of(pattern: &str, with_first_prefix: u32) -> Self {
        let mut samples = Self { names: Vec::new(), are_all: true, prefixes: Vec::new() };
        for it in prefixes(pattern).unwrap_or_else(|| vec![Literal::inexact("")]) {
            let prefix = String::from_utf8_lossy(it.as_bytes());
            if it.is_exact() {
                samples.names.extend(Some(prefix.into_owned()).filter(|it| !it.is_empty()));
                continue;
            }
            let is_first = std::mem::take(&mut samples.are_all);
            let count = if is_first { with_first_prefix } else { 1 };
            let letter = |it: u32| char::from(b'A' + it as u8);
            let name = |it| format!("{prefix}hawser-{}{}", letter(it / 31), letter(it % 31));
            samples.names.extend((0..count).map(name));
            samples.prefixes.push(prefix.into_owned());
        }
        samples
    }
}

/// Each name that matches is one of these, or begins with one that is not exact. A dot that is not repeated is taken
/// for itself, as in `com.acme.billing`.
fn prefixes(pattern: &str) -> Option<Vec<Literal>> {
    let dots = Regex::new(r"\\.|\.[*+?{]?").expect("it is a regular expression");
    let pattern = dots.replace_all(pattern, |it: &regex_lite::Captures| match &it[0] {
        "." => r"\.".to_owned(),
        other => other.to_owned(),
    });
    let parsed = ParserBuilder::new().unicode(false).utf8(false).build().parse(&pattern).ok()?;
    let most = MOST_PREFIXES + pattern.len();
    let mut extractor = Extractor::new();
    extractor.limit_class(64).limit_literal_len(most).limit_total(most);
    Some(extractor.extract(&parsed).literals()?.to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_is_sampled_by_its_own_names_and_prefixes() {
        for (pattern, names) in [
            ("com.acme.app|app[12]", "com.acme.app app1 app2"),
            (r"a\.b|größe", "a.b größe"),
            ("", ""),
            ("^$", ""),
        ] {
            let samples = Samples::of_groups(pattern);
            assert_eq!((&*samples.names.join(" "), samples.are_all), (names, true));
        }
        for (pattern, prefixes) in [
            (r"billing-\d+", &["billing-"][..]),
            ("billing-[^.]+|audit", &["billing-", "audit"]),
            (r"(billing-|routing\.).*", &["billing-", "routing."]),
            (".*-billing", &["hawser-"]),
        ] {
            let Samples { names, are_all, .. } = Samples::of_groups(pattern);
            assert!(!are_all && names.len() >= MOST_COORDINATOR_PARTITIONS as usize, "{pattern}");
            assert!(names.iter().all(|name| prefixes.iter().any(|it| name.starts_with(it))));
            assert!(prefixes.iter().all(|it| names.iter().any(|name| name.starts_with(it))));
        }
    }
}
