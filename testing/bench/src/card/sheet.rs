//! Judges runs against the targets, and draws the card.
//!
//! # Invariant
//!
//! A target is met only by the medians of at least three turns that are not spoilt, and only if no
//! run on either side failed, lacks the figure or has a mark. Every run is shown, counted or not.

use std::collections::BTreeSet;
use std::fmt::{self, Write};
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};

use super::KAFKA;
use super::figure::{Figure, Mark, brief};
use super::rows::{Base, ROWS, Row, Target};
use super::run::{LAG_LIMIT_MS, Run, STOLEN_LIMIT};
use crate::table::{Table, name_of};

const SOUND_TURNS: usize = 3;

pub struct Sheet {
    /// The first is judged.
    systems: Vec<String>,
    /// A system's n-th run of a row belongs to that row's n-th turn.
    runs: Vec<Run>,
}

/// One system's runs of one row, seen through one figure.
struct Side {
    cells: String,
    median: Option<f64>,
    has_failed: bool,
    is_invalid: bool,
    is_conclusive: bool,
}

impl Sheet {
    pub fn new(systems: Vec<String>) -> Result<Self> {
        let is_distinct = BTreeSet::from_iter(&systems).len() == systems.len();
        ensure!(is_distinct, "each of --systems needs a name of its own");
        Ok(Self { systems, runs: Vec::new() })
    }

    pub fn add(&mut self, run: Run) {
        self.runs.push(run);
    }

    pub fn needs(&self, row: &Row, system: &str) -> bool {
        let names = |target: &Target| self.base(row, target).is_some_and(|it| it.1 == system);
        system == self.systems[0] || row.targets.iter().any(names)
    }

    /// Prints the card, and saves it with all the figures. Fails afterwards if a run failed.
    pub fn publish(&self, out: &Path) -> Result<()> {
        let judged = &self.systems[0];
        ensure!(self.runs.iter().any(|it| it.system == *judged), "there is no run of {judged}");
        fs::write(out.join("card.md"), format!("```\n{self}```\n{}", self.tables()))?;
        print!("{self}");
        let failed = self.runs.iter().filter(|it| it.failure.is_some()).count();
        ensure!(failed == 0, "{failed} runs failed; card.md in {} says why", out.display());
        Ok(())
    }

    fn old(&self) -> Option<&str> {
        self.systems[1..].iter().map(String::as_str).find(|&it| it != KAFKA)
    }

    /// The row and the system that a target is relative to.
    fn base(&self, row: &Row, target: &Target) -> Option<(&'static str, &str)> {
        match target.base {
            Base::Absolute => None,
            Base::Kafka => Some((row.name, KAFKA)),
            Base::Old => Some((row.name, self.old().unwrap_or_default())),
            Base::Row(other) => Some((other, &self.systems[0])),
        }
    }

    fn runs_of(&self, row: &str, system: &str) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(move |it| it.row == row && it.system == system)
    }

    /// Only the systems that are being compared can spoil each other's turn.
    fn side(&self, (row, system): (&str, &str), rival: &str, figure: Figure) -> Side {
        let runs = Vec::from_iter(self.runs_of(row, system));
        let (mut cells, mut all, mut sound) = (Vec::new(), Vec::new(), Vec::new());
        for (turn, run) in runs.iter().enumerate() {
            let is_spoilt =
                run.is_spoilt() || self.runs_of(row, rival).nth(turn).is_some_and(Run::is_spoilt);
            let value = run.figures.get(&figure).copied().filter(|it| !it.is_nan());
            let shown = value.map_or(if run.failure.is_some() { "x" } else { "-" }.into(), brief);
            let signs = [(is_spoilt, "*"), (!run.marks.is_empty(), "!")];
            cells.push(shown + &String::from_iter(signs.iter().filter(|it| it.0).map(|it| it.1)));
            all.extend(value);
            sound.extend(value.filter(|_| !is_spoilt));
        }
        let marks = || runs.iter().flat_map(|it| &it.marks);
        Side {
            cells: if cells.is_empty() { "-".into() } else { cells.join(",") },
            has_failed: runs.iter().any(|it| it.failure.is_some()),
            is_invalid: marks().any(|&it| it != Mark::Reduced),
            is_conclusive: sound.len() >= SOUND_TURNS
                && all.len() == runs.len()
                && marks().count() == 0,
            median: median(if sound.is_empty() { all } else { sound }),
        }
    }

    fn judge(&self, row: &Row, target: &Target) -> String {
        let (judged, base) = (self.systems[0].as_str(), self.base(row, target));
        let ours = self.side((row.name, judged), base.map_or(judged, |it| it.1), target.figure);
        let theirs = base.map(|it| self.side(it, judged, target.figure));
        let mut text = format!("{} {}", name_of(target.figure), ours.cells);
        let mut value = ours.median;
        if let Some(theirs) = &theirs {
            value = value.zip(theirs.median).map(|(ours, theirs)| ours / theirs);
            let ratio = value.map(|it| format!("={}", brief(it))).unwrap_or_default();
            _ = write!(text, "/{} {}{ratio}", target.base.label(), theirs.cells);
        }
        let is_conclusive = ours.is_conclusive && theirs.is_none_or(|it| it.is_conclusive);
        let verdict = match value.filter(|_| is_conclusive) {
            _ if ours.has_failed => "FAILED",
            _ if ours.is_invalid => "INVALID",
            Some(value) if target.bound.admits(value) => "met",
            Some(_) => "MISS",
            None => "?",
        };
        format!("{text} {} {verdict}", target.bound)
    }

    /// For each row, every figure of every run.
    fn tables(&self) -> String {
        let mut text = String::new();
        for row in ROWS {
            let runs = self.systems.iter().flat_map(|it| self.runs_of(row.name, it));
            let runs = Vec::from_iter(runs);
            if runs.is_empty() {
                continue;
            }
            let figures = BTreeSet::from_iter(runs.iter().flat_map(|it| it.figures.keys()));
            let names = Vec::from_iter(figures.iter().map(|&&it| name_of(it)));
            let headings = ["system"].into_iter().chain(names.iter().map(String::as_str));
            let mut table = Table::new(headings.chain(["notes"]));
            for run in runs {
                let cell = |it| run.figures.get(it).map(|&it| brief(it)).unwrap_or_default();
                let marks = run.marks.iter().map(|&it| name_of(it));
                let notes = marks.chain(run.is_spoilt().then(|| "spoilt".into()));
                let notes = Vec::from_iter(notes.chain(run.failure.clone())).join(", ");
                let cells = figures.iter().copied().map(cell);
                table.push([run.system.clone()].into_iter().chain(cells).chain([notes]));
            }
            _ = write!(text, "\n**{}**: {}.\n\n{table}", row.name, row.about);
        }
        text
    }
}

impl fmt::Display for Sheet {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let judged = &self.systems[0];
        let old = self.old().map(|it| format!(", O={it}")).unwrap_or_default();
        writeln!(out, "{judged}; K=kafka{old}")?;
        let has_run = |row: &&Row| self.runs_of(row.name, judged).count() > 0;
        let (present, absent): (Vec<_>, Vec<_>) = ROWS.iter().partition(has_run);
        for row in present {
            let targets = Vec::from_iter(row.targets.iter().map(|it| self.judge(row, it)));
            writeln!(out, "{} {}", row.name, targets.join("\n "))?;
        }
        if !absent.is_empty() {
            writeln!(
                out,
                "not run: {}",
                Vec::from_iter(absent.iter().map(|it| it.name)).join(" ")
            )?;
        }
        let stolen = self.runs.iter().filter_map(|it| it.figures.get(&Figure::Stolen));
        writeln!(
            out,
            "stolen <={}%; * spoilt: stolen >{STOLEN_LIMIT}% or lag >{LAG_LIMIT_MS} ms; ! marked; x failed",
            brief(stolen.copied().fold(0.0, f64::max))
        )
    }
}

fn median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    let lower = values.get(values.len().checked_sub(1)? / 2)?;
    Some((lower + values[values.len() / 2]) / 2.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sheet() -> Sheet {
        Sheet::new(["ea781db6", "34e6130e", KAFKA].map(String::from).into()).unwrap()
    }

    /// The card's line for the fleet's p50.
    fn check(ours: &[&str], kafka: &[&str], expected: &str) {
        let mut sheet = sheet();
        for (system, runs) in [("ea781db6", ours), (KAFKA, kafka)] {
            for run in runs {
                sheet.add(format!("run: fleet {system} stolen=0 {run}").parse().unwrap());
            }
        }
        assert_eq!(sheet.to_string().lines().nth(1), Some(expected));
    }

    const TENS: &[&str] = &["p50=10", "p50=10", "p50=10"];

    #[test]
    fn medians_decide_and_every_run_is_shown() {
        check(&["p50=7", "p50=30", "p50=6"], TENS, "fleet p50 7.0,30,6.0/K 10,10,10=.70 <.75 met");
        check(
            &["p50=8", "p50=inf", "p50=3"],
            TENS,
            "fleet p50 8.0,never,3.0/K 10,10,10=.80 <.75 MISS",
        );
    }

    #[test]
    fn a_failed_or_marked_run_is_not_outvoted() {
        let with = |last| ["p50=5", "p50=5", "p50=5", last];
        check(&with("failed: lost"), TENS, "fleet p50 5.0,5.0,5.0,x/K 10,10,10=.50 <.75 FAILED");
        let late = with("p50=5 readers-late");
        check(&late, TENS, "fleet p50 5.0,5.0,5.0,5.0!/K 10,10,10=.50 <.75 INVALID");
        check(&with("p50=5 reduced"), TENS, "fleet p50 5.0,5.0,5.0,5.0!/K 10,10,10=.50 <.75 ?");
    }

    #[test]
    fn a_rival_that_is_absent_or_hindered_grants_nothing() {
        let fives = &["p50=5"; 3];
        check(fives, &[], "fleet p50 5.0,5.0,5.0/K - <.75 ?");
        let robbed = &["p50=10", "p50=90 stolen=6", "p50=10"];
        check(fives, robbed, "fleet p50 5.0,5.0*,5.0/K 10,90*,10=.50 <.75 ?");
        let small = &["p50=10", "p50=10", "p50=10 reduced"];
        check(fives, small, "fleet p50 5.0,5.0,5.0/K 10,10,10!=.50 <.75 ?");
    }

    #[test]
    fn a_whole_card_of_three_turns_has_under_2000_characters() {
        let mut sheet = sheet();
        for row in ROWS.iter().flat_map(|row| [row; 3]) {
            for system in sheet.systems.clone() {
                let figures = row.targets.iter().map(|it| (it.figure, 123.0));
                let figures =
                    figures.chain([(Figure::Cpu, 123.0), (Figure::Rate, 123e3)]).collect();
                sheet.add(Run { row: row.name.into(), system, figures, ..Run::default() });
            }
        }
        let card = sheet.to_string();
        assert!(card.len() < 2000 && !card.contains('?'), "{}: {card}", card.len());
    }
}
