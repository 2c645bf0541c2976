//! The scorecard: every target of speed that one machine can show, for one build of Hawser beside
//! another and beside Kafka, in turns. `docs/scorecard.md` has the method.
//!
//! # Invariant
//!
//! Every run that begins leaves one line, also if it fails. The card is drawn from those lines
//! alone, so runs of several calls add up to the same card as those of one.

mod archive;
mod event;
mod figure;
mod gauges;
mod rows;
mod run;
mod sheet;
mod trial;

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::{PossibleValue, PossibleValuesParser};

use self::rows::{ROWS, Row};
use self::run::Run;
use self::sheet::Sheet;
use self::trial::Trial;
use crate::rig::BEST_KAFKA_HEAP_GIB;

const KAFKA: &str = "kafka";

#[derive(Debug, Args)]
pub struct Card {
    /// The rows to run, on every system. Without any, the first system runs all, and the others
    /// those whose targets name them.
    #[arg(value_delimiter = ',', value_parser = row_names())]
    rows: Vec<String>,
    /// NAME=PATH for a build of Hawser, `hawser` for this tree's, or `kafka`. The first is judged,
    /// and the next build is what targets call the old one.
    #[arg(long, value_delimiter = ',', default_value = "hawser,kafka", value_parser = Entrant::parse)]
    systems: Vec<Entrant>,
    /// How often each system runs each row. A verdict takes three sound turns.
    #[arg(long, default_value_t = 3)]
    turns: u32,
    #[command(flatten)]
    conditions: Conditions,
}

#[derive(Debug, Args)]
struct Conditions {
    /// How long each run is measured [default: the row's]. A shorter run earns no verdict.
    #[arg(long, value_parser = clap::value_parser!(u64).range(3..))]
    seconds: Option<u64>,
    /// Multiplies each row's rate, producers, partitions and cores, to try it out. That earns no
    /// verdict.
    #[arg(long, default_value_t = 1.0, value_parser = share)]
    scale: f64,
    /// With less than the default, Kafka's runs count for no verdict.
    #[arg(long, default_value_t = BEST_KAFKA_HEAP_GIB)]
    kafka_heap_gib: u32,
    /// A folder on the device to measure. It needs 40 GB.
    #[arg(long, default_value = "target")]
    data: PathBuf,
    /// A folder in memory, for the rows that a shared device would limit. It needs 60 GB.
    #[arg(long, default_value = "/dev/shm")]
    memory: PathBuf,
}

#[derive(Debug, Args)]
pub struct Sum {
    /// Files with lines of `card.txt`, in the order of their turns. Other lines are passed over.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Their names: the one that is judged, and then the old build and `kafka`, if they ran.
    #[arg(long, value_delimiter = ',', required = true)]
    systems: Vec<String>,
}

/// One of the systems that take turns.
#[derive(Clone, Debug)]
struct Entrant {
    name: String,
    binary: Option<PathBuf>,
}

impl Card {
    pub fn run(&self, out: &Path) -> Result<()> {
        let names = Vec::from_iter(self.systems.iter().map(|it| it.name.clone()));
        let mut sheet = Sheet::new(names)?;
        let create = |name| File::create(out.join(name));
        let (mut lines, mut details) = (create("card.txt")?, create("card.jsonl")?);
        let is_named = |row: &Row| self.rows.iter().any(|it| it == row.name);
        let chosen = ROWS.iter().filter(|row| self.rows.is_empty() || is_named(row));
        for row in chosen.flat_map(|row| (0..self.turns).map(move |_| row)) {
            for entrant in &self.systems {
                let is_wanted = is_named(row) || sheet.needs(row, &entrant.name);
                if !is_wanted || entrant.is_kafka() && !row.suits_kafka() {
                    continue;
                }
                let (run, detail) = Trial::new(row, entrant, &self.conditions).run();
                eprintln!("{run}");
                writeln!(lines, "{run}")?;
                writeln!(
                    details,
                    "{}",
                    serde_json::json!({ "run": run.to_string(), "of": detail })
                )?;
                sheet.add(run.to_string().parse()?);
            }
        }
        sheet.publish(out)
    }
}

impl Sum {
    pub fn run(&self, out: &Path) -> Result<()> {
        let mut sheet = Sheet::new(self.systems.clone())?;
        for file in &self.files {
            let name = || file.display().to_string();
            let text = fs::read_to_string(file).with_context(name)?;
            let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
            for line in lines.filter(|line| line.starts_with(Run::PREFIX)) {
                sheet.add(line.parse().with_context(|| format!("{}: {line}", name()))?);
            }
        }
        sheet.publish(out)
    }
}

impl Entrant {
    fn parse(text: &str) -> Result<Self> {
        let Some((name, path)) = text.split_once('=') else {
            ensure!([KAFKA, "hawser"].contains(&text), "give NAME=PATH, `hawser` or `kafka`");
            return Ok(Self { name: text.into(), binary: None });
        };
        let is_word = !name.is_empty() && !name.contains(char::is_whitespace);
        ensure!(is_word && name != KAFKA, "a build's name is one word, other than `kafka`");
        Ok(Self { name: name.into(), binary: Some(fs::canonicalize(path)?) })
    }

    fn is_kafka(&self) -> bool {
        self.name == KAFKA
    }
}

fn row_names() -> PossibleValuesParser {
    PossibleValuesParser::new(ROWS.iter().map(|row| PossibleValue::new(row.name).help(row.about)))
}

fn share(text: &str) -> Result<f64> {
    let share = text.parse()?;
    ensure!(share > 0.0 && share <= 1.0, "it must be above 0 and at most 1");
    Ok(share)
}
