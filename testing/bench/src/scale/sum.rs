//! Adds up what parts on separate machines saw, order by order.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;

use super::seen::{Figures, Seen};
use crate::generator::Second;
use crate::plot::{self, Curves};
use crate::table::{Table, number, publish};

#[derive(Debug, Args)]
pub struct Sum {
    /// What the files that this writes are called.
    name: String,
    /// The standard output of each part.
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

impl Sum {
    pub fn run(&self, out: &Path) -> Result<()> {
        let mut orders: Vec<Seen> = Vec::new();
        for file in &self.files {
            let seen = read(file).with_context(|| format!("cannot read {}", file.display()))?;
            orders.resize_with(orders.len().max(seen.len()), Seen::default);
            for (sum, seen) in orders.iter_mut().zip(seen) {
                *sum = std::mem::take(sum).merge(seen);
            }
        }
        for seen in &orders {
            let name = format!("{}-{}", self.name, seen.name);
            plot::draw_all(&curves(seen), out, &name)?;
            let stories = seen.long_waits.clone().stories().map(|it| format!("{it}\n"));
            fs::write(out.join(format!("{name}-long-waits.txt")), String::from_iter(stories))?;
        }
        let figures = Vec::from_iter(orders.iter().map(Seen::figures));
        figures.iter().for_each(|it| eprintln!("{}: {}", it.name, it.slowest));
        publish(out, &self.name, &self.table(&figures), &figures)
    }

    fn table(&self, orders: &[Figures]) -> Table {
        let waits = [
            "p50 ms",
            "p99",
            "p99.9",
            "longest",
            "untouched p99",
            "usual p99",
            "read p99",
            "stall",
        ];
        let costs = ["own lag", "moves", "short s", "us/event", "messages/s", "controllers %"];
        let mut table =
            Table::new(["order", "parts checked", "acked/s"].into_iter().chain(waits).chain(costs));
        for it in orders {
            let waits = [it.p50_ms, it.p99_ms, it.p999_ms, it.longest_ms, it.untouched_p99_ms];
            let figures = [it.acknowledged_per_second].into_iter().chain(waits).chain([
                it.usual_p99_ms,
                it.read_p99_ms,
                it.stall_ms,
                it.generator_lag_p99_ms,
                it.moves.into(),
                it.short_s,
                it.brokers.cores * 1e6 / it.acknowledged_per_second,
                it.brokers.peer_messages / f64::from(it.brokers.nodes),
                it.controllers.cores * 100.0,
            ]);
            let parts = format!("{} of {}", it.parts, self.files.len());
            table.push([it.name.clone(), parts].into_iter().chain(figures.map(number)));
        }
        table
    }
}

/// A part also says `null`, whenever it has got a step further.
fn read(file: &Path) -> Result<Vec<Seen>> {
    let text = fs::read_to_string(file)?;
    let lines = text.lines().map(serde_json::from_str::<Option<Seen>>);
    Ok(lines.filter_map(Result::transpose).collect::<Result<_, _>>()?)
}

fn curves(seen: &Seen) -> [Curves; 2] {
    let curve = |label: &str, p99: fn(&Second) -> f64| Curves {
        label: label.into(),
        by_rate: Vec::new(),
        by_second: seen.seconds.iter().map(p99).collect(),
    };
    [
        curve("all partitions", |second| second.ack_ms(0.99)),
        curve("those that no fault touched", |it| it.untouched_ack.recorded_milliseconds(0.99)),
    ]
}
