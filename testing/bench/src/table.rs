//! Markdown tables that also read well in a terminal.

use std::path::Path;
use std::{fmt, fs};

use anyhow::Result;
use clap::ValueEnum;
use serde::Serialize;

pub struct Table {
    /// The headings come first.
    rows: Vec<Vec<String>>,
}

impl Table {
    pub fn new<'a>(headings: impl IntoIterator<Item = &'a str>) -> Self {
        Self { rows: vec![headings.into_iter().map(String::from).collect()] }
    }

    pub fn push(&mut self, cells: impl IntoIterator<Item = String>) {
        self.rows.push(cells.into_iter().collect());
    }
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let width =
            |column: usize| self.rows.iter().map(|row| row[column].len()).fold(0, usize::max);
        let widths = Vec::from_iter((0..self.rows[0].len()).map(width));
        let rule = Vec::from_iter(widths.iter().map(|&width| "-".repeat(width)));
        for row in [&self.rows[0], &rule].into_iter().chain(&self.rows[1..]) {
            for (cell, &width) in row.iter().zip(&widths) {
                write!(out, "| {cell:>width$} ")?;
            }
            writeln!(out, "|")?;
        }
        Ok(())
    }
}

/// With a decimal only where it tells something.
pub fn number(value: f64) -> String {
    match value {
        f64::INFINITY => "never".into(),
        ..100.0 => format!("{value:.1}"),
        _ => format!("{value:.0}"),
    }
}

/// Prints a table, and saves it beside the figures that it was drawn from.
pub fn publish(out: &Path, name: &str, table: &Table, figures: &impl Serialize) -> Result<()> {
    fs::write(out.join(format!("{name}.json")), serde_json::to_vec_pretty(figures)?)?;
    fs::write(out.join(format!("{name}.md")), table.to_string())?;
    println!("\n{table}");
    Ok(())
}

/// What the command line calls it.
pub fn name_of(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().into()
}
