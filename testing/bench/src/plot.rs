//! Draws the acknowledgement p99 as SVG, with a colour for each label.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;
use serde::{Deserialize, Serialize};

use crate::measurement::ACK_P99_LIMIT_MS;

const SIZE: (u32, u32) = (760, 420);
pub const FONT: (&str, u32) = ("sans-serif", 15);
const SHORTEST_MS: f64 = 1.0;
/// Longer waits, and infinite ones, are drawn at the top edge.
pub const LONGEST_MS: f64 = 10_000.0;
/// From Okabe and Ito's palette, which the colour-blind can tell apart.
pub const COLOURS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(213, 94, 0), RGBColor(0, 158, 115)];

#[derive(Debug, Args)]
pub struct Plot {
    /// What the drawings' file names start with.
    name: String,
    /// The `-curves.json` files that speed runs left.
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

/// One cluster's p99 in milliseconds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Curves {
    pub label: String,
    /// Against the rate that was offered, rising.
    #[serde(default)]
    pub by_rate: Vec<(f64, f64)>,
    /// Through one run.
    #[serde(default)]
    pub by_second: Vec<f64>,
}

type Line<'a> = (&'a str, Vec<(f64, f64)>);

impl Plot {
    pub fn run(&self, out: &Path) -> Result<()> {
        let mut all = Vec::new();
        for file in &self.files {
            let text = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
            all.extend(serde_json::from_slice::<Vec<Curves>>(&text)?);
        }
        draw_all(&all, out, &self.name)
    }
}

pub fn draw_all(all: &[Curves], out: &Path, name: &str) -> Result<()> {
    let rates = || all.iter().flat_map(|it| &it.by_rate).map(|point| point.0.max(1.0));
    if let Some((least, most)) = rates().reduce(f64::min).zip(rates().reduce(f64::max)) {
        let lines = all.iter().map(|it| (&*it.label, it.by_rate.clone()));
        let path = out.join(format!("{name}-by-rate.svg"));
        draw(lines, "events offered a second", (least / 1.5..most * 1.5).log_scale(), &path)?;
    }
    if let Some(seconds @ 1..) = all.iter().map(|it| it.by_second.len()).max() {
        let points = |it: &Curves| (0..).map(f64::from).zip(it.by_second.clone()).collect();
        let lines = all.iter().map(|it| (&*it.label, points(it)));
        draw(lines, "seconds", 0.0..seconds as f64, &out.join(format!("{name}-by-second.svg")))?;
    }
    Ok(())
}

fn draw<'a, X>(
    lines: impl Iterator<Item = Line<'a>>,
    x_name: &str,
    x_range: X,
    path: &Path,
) -> Result<()>
where
    X: AsRangedCoord<Value = f64>,
    X::CoordDescType: ValueFormatter<f64>,
{
    let canvas = SVGBackend::new(path, SIZE).into_drawing_area();
    canvas.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&canvas)
        .margin(20)
        .x_label_area_size(40)
        .y_label_area_size(60)
        .build_cartesian_2d(x_range, (SHORTEST_MS..LONGEST_MS).log_scale())?;
    let whole = |value: &f64| format!("{value:.0}");
    let mut mesh = chart.configure_mesh();
    mesh.x_desc(x_name).y_desc("ack p99, ms").label_style(FONT);
    mesh.x_label_formatter(&whole).y_label_formatter(&whole).max_light_lines(0).draw()?;
    let limit = [chart.x_range().start, chart.x_range().end].map(|x| (x, ACK_P99_LIMIT_MS));
    chart.draw_series(LineSeries::new(limit, BLACK))?;
    let mut labels = Vec::new();
    for (label, points) in lines.filter(|(_, points)| !points.is_empty()) {
        let known = labels.iter().position(|&it| it == label);
        let style = COLOURS[known.unwrap_or(labels.len()) % COLOURS.len()].stroke_width(2);
        let points = points.iter().map(|&(x, wait)| (x, wait.clamp(SHORTEST_MS, LONGEST_MS)));
        let drawn = chart.draw_series(LineSeries::new(points, style).point_size(1))?;
        if known.is_none() {
            labels.push(label);
            drawn.label(label).legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
        }
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).label_font(FONT);
    legend.background_style(WHITE).draw()?;
    Ok(canvas.present()?)
}
