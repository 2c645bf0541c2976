//! Counts the tests that passed, failed and were skipped, while it relays the test runner's output.
//!
//! The runner takes a skipped test for one that passed. This corrects its lines from the list that
//! skipped tests write to.

use std::fmt;

#[derive(Debug, Default)]
pub struct Tally {
    passed: usize,
    failed: usize,
    /// Each test's name, with the reason.
    skipped: Vec<String>,
    /// How many of those belong to the test programs that have ended.
    skipped_earlier: usize,
}

impl Tally {
    /// Takes one line of the runner's, and gives the line to show in its place.
    pub fn correct(&mut self, line: &str, skip_list: &str) -> String {
        if let Some(test) = line.strip_prefix("test ").and_then(|it| it.strip_suffix(" ... ok"))
            && let Some(reason) =
                skip_list.lines().find_map(|entry| entry.strip_prefix(test)?.strip_prefix('\t'))
        {
            self.skipped.push(format!("{test}: {reason}"));
            return format!("test {test} ... SKIPPED: {reason}");
        }
        let (Some(passed), Some(failed)) = (total(line, " passed;"), total(line, " failed;"))
        else {
            return line.to_owned();
        };
        let skipped = self.skipped.len() - self.skipped_earlier;
        self.skipped_earlier = self.skipped.len();
        self.passed += passed - skipped;
        self.failed += failed;
        let counts = format!("{} passed; {skipped} skipped;", passed - skipped);
        line.replacen(&format!("{passed} passed;"), &counts, 1)
    }
}

/// One figure from the line with which a test program ends.
fn total(line: &str, label: &str) -> Option<usize> {
    let (before, _) = line.strip_prefix("test result: ")?.split_once(label)?;
    before.rsplit(' ').next()?.parse().ok()
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { passed, failed, skipped, .. } = self;
        write!(f, "{passed} tests passed, {failed} failed, {} skipped", skipped.len())?;
        skipped.iter().try_for_each(|test| write!(f, "\n    SKIPPED {test}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_skipped_test_is_shown_and_counted_as_skipped_and_not_as_passed() {
        let mut tally = Tally::default();
        let mut show = |line| tally.correct(line, "network::cut\tit needs root\n");
        assert_eq!(show("test network::cu ... ok"), "test network::cu ... ok");
        assert_eq!(
            show("test network::cut ... ok"),
            "test network::cut ... SKIPPED: it needs root"
        );
        assert_eq!(
            show("test result: ok. 2 passed; 0 failed; 0 ignored"),
            "test result: ok. 1 passed; 1 skipped; 0 failed; 0 ignored"
        );
        show("test result: FAILED. 3 passed; 1 failed; 0 ignored");
        assert_eq!(
            tally.to_string(),
            "4 tests passed, 1 failed, 1 skipped\n    SKIPPED network::cut: it needs root"
        );
    }
}
