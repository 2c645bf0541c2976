//! Counts the tests that passed, failed and were skipped, and finds the slowest.
//!
//! The runner takes a skipped test for one that passed. This corrects its report from the list that
//! skipped tests write to.

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use hawser_harness::logs_of;
use serde::Deserialize;
use serde::de::IgnoredAny;

const SLOWEST_SHOWN: usize = 25;

#[derive(Debug, Default)]
pub struct Tally {
    passed: usize,
    /// Each test's name, with the folder of its logs.
    failed: Vec<String>,
    /// Each test's name, with the reason.
    skipped: Vec<String>,
    /// Each test's seconds and name.
    times: Vec<(f64, String)>,
}

/// One test in a JUnit report.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Case {
    #[serde(rename = "@classname")]
    pub binary: String,
    #[serde(rename = "@name")]
    pub name: String,
    #[serde(rename = "@time")]
    seconds: f64,
    failure: Option<IgnoredAny>,
    error: Option<IgnoredAny>,
    #[serde(default)]
    system_out: String,
    #[serde(default)]
    system_err: String,
}

impl Case {
    pub fn has_failed(&self) -> bool {
        self.failure.is_some() || self.error.is_some()
    }

    pub fn output(&self) -> String {
        format!("{}\n{}\n", self.system_out, self.system_err)
    }
}

pub fn cases(junit: &str) -> Result<Vec<Case>> {
    #[derive(Deserialize)]
    struct Report {
        #[serde(default)]
        testsuite: Vec<Suite>,
    }
    #[derive(Deserialize)]
    struct Suite {
        testcase: Vec<Case>,
    }
    let report: Report = quick_xml::de::from_str(junit)?;
    Ok(report.testsuite.into_iter().flat_map(|suite| suite.testcase).collect())
}

impl Tally {
    pub fn add(&mut self, cases: Vec<Case>, skip_list: &str, logs: &Path) {
        for case in cases {
            let name = format!("{} {}", case.binary, case.name);
            let mut entries = skip_list.lines();
            let reason = entries.find_map(|it| it.strip_prefix(&case.name)?.strip_prefix('\t'));
            if case.has_failed() {
                let logs = logs_of(logs, &case.binary, &case.name);
                self.failed.push(format!("{name}: see {}", logs.display()));
            } else if let Some(reason) = reason {
                self.skipped.push(format!("{name}: {reason}"));
            } else {
                self.passed += 1;
            }
            self.times.push((case.seconds, name));
        }
    }

    /// nextest runs no doc test, so `command` is cargo's own runner.
    pub fn run_doc_tests(&mut self, command: &mut Command) -> Result<()> {
        let output = command.stderr(Stdio::inherit()).output()?;
        let said = String::from_utf8_lossy(&output.stdout);
        self.passed += said.lines().filter_map(passed_in).sum::<usize>();
        ensure!(output.status.success(), "{said}");
        Ok(())
    }

    /// The slowest tests, and each one that did not pass.
    pub fn details(&self) -> String {
        let mut times = Vec::from_iter(&self.times);
        times.sort_by(|a, b| b.0.total_cmp(&a.0));
        let slowest = times.iter().take(SLOWEST_SHOWN).map(|(s, it)| format!("{s:6.0} s  {it}\n"));
        let skipped = self.skipped.iter().map(|it| format!("SKIPPED {it}\n"));
        let failed = self.failed.iter().map(|it| format!("FAILED {it}\n"));
        let lines = String::from_iter(slowest.chain(skipped).chain(failed));
        format!("==> the slowest tests\n{lines}==> the steps\n")
    }

    /// A run that failed without a failed test counts its failed steps, so as never to say 0.
    pub fn closing_line(&self, failed_steps: usize) -> String {
        let (passed, skipped) = (self.passed, self.skipped.len());
        let failed = if self.failed.is_empty() { failed_steps } else { self.failed.len() };
        let skipped = if skipped > 0 { format!(", {skipped} skipped") } else { String::new() };
        format!("{passed} passed, {failed} failed{skipped}")
    }
}

/// From the line with which cargo's runner ends.
fn passed_in(line: &str) -> Option<usize> {
    let (before, _) = line.strip_prefix("test result: ")?.split_once(" passed;")?;
    before.rsplit(' ').next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPORT: &str = r#"<testsuites><testsuite name="faults">
        <testcase name="network::cu" classname="faults" time="2.0"/>
        <testcase name="network::cut" classname="faults" time="0.1"></testcase>
        <testcase name="hangs" classname="faults" time="900.2">
            <failure type="test timeout"/><system-err>1 &lt; 2</system-err>
        </testcase>
        <testcase name="cannot_start" classname="faults" time="0"><error>no file</error></testcase>
    </testsuite></testsuites>"#;

    #[test]
    fn a_skipped_test_is_shown_and_counted_as_skipped_and_not_as_passed() -> Result<()> {
        let mut tally = Tally::default();
        tally.add(cases(REPORT)?, "network::cut\tit needs root\n", "logs".as_ref());
        assert_eq!(tally.closing_line(1), "1 passed, 2 failed, 1 skipped");
        assert!(tally.details().contains("SKIPPED faults network::cut: it needs root\n"));
        Ok(())
    }

    #[test]
    fn a_test_that_hung_is_named_with_its_logs_and_its_output_is_kept() -> Result<()> {
        let (mut tally, cases) = (Tally::default(), cases(REPORT)?);
        assert_eq!(cases[2].output().trim(), "1 < 2");
        tally.add(cases, "", "logs".as_ref());
        assert!(tally.details().contains("tests\n   900 s  faults hangs\n"));
        assert!(tally.details().contains("FAILED faults hangs: see logs/faults/hangs\n"));
        Ok(())
    }

    #[test]
    fn a_failed_step_is_a_failure_although_every_test_passed() {
        let passed = passed_in("test result: ok. 12 passed; 0 failed; 0 ignored").unwrap();
        assert_eq!(Tally { passed, ..Tally::default() }.closing_line(1), "12 passed, 1 failed");
    }
}
