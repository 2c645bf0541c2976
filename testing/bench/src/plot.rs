//! Draws the acknowledgement p99 as SVG, with a colour for each system.

use std::path::Path;

use anyhow::Result;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use crate::measurement::ACK_P99_LIMIT_MS;
use crate::rig::System;
use crate::speed::Series;

const SIZE: (u32, u32) = (760, 420);
const SHORTEST_MS: f64 = 1.0;
/// Longer waits, and infinite ones, are drawn at the top edge.
const LONGEST_MS: f64 = 10_000.0;

type Line = (System, Vec<(f64, f64)>);

pub fn waits_by_rate(all: &[Series], path: &Path) -> Result<()> {
    let line = |series: &Series| {
        let points = series.measurements.iter().map(|it| (it.offered_per_second, it.ack_p99_ms));
        let mut points = Vec::from_iter(points);
        points.sort_by(|a, b| a.0.total_cmp(&b.0));
        (series.system, points)
    };
    let lines = Vec::from_iter(all.iter().map(line));
    let rates = || lines.iter().flat_map(|(_, points)| points).map(|point| point.0);
    let range = rates().fold(f64::MAX, f64::min).max(1.0) / 1.5..rates().fold(1.0, f64::max) * 1.5;
    draw(&lines, "events offered a second", range.log_scale(), path)
}

/// Shows each cluster's best run, or else its last.
pub fn waits_by_second(all: &[Series], path: &Path) -> Result<()> {
    let line = |series: &Series| {
        let waits = &series.best().or(series.measurements.last())?.ack_p99_ms_by_second;
        Some((series.system, (0..).map(f64::from).zip(waits.iter().copied()).collect()))
    };
    let lines: Vec<Line> = all.iter().filter_map(line).collect();
    let seconds = lines.iter().map(|(_, points)| points.len()).fold(1, usize::max);
    draw(&lines, "seconds", 0.0..seconds as f64, path)
}

fn draw<X>(lines: &[Line], x_name: &str, x_range: X, path: &Path) -> Result<()>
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
    mesh.x_desc(x_name).y_desc("ack p99, ms").label_style(("sans-serif", 15));
    mesh.x_label_formatter(&whole).y_label_formatter(&whole).max_light_lines(0).draw()?;
    let limit = [chart.x_range().start, chart.x_range().end].map(|x| (x, ACK_P99_LIMIT_MS));
    chart.draw_series(LineSeries::new(limit, BLACK))?;
    for (index, (system, points)) in lines.iter().enumerate() {
        let style = colour(*system).stroke_width(2);
        let points = points.iter().map(|&(x, wait)| (x, wait.clamp(SHORTEST_MS, LONGEST_MS)));
        let drawn = chart.draw_series(LineSeries::new(points, style).point_size(1))?;
        if lines[..index].iter().all(|(earlier, _)| earlier != system) {
            let swatch = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style);
            drawn.label(system.to_string()).legend(swatch);
        }
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).label_font(("sans-serif", 15));
    legend.background_style(WHITE).draw()?;
    Ok(canvas.present()?)
}

fn colour(system: System) -> RGBColor {
    match system {
        System::Hawser => RGBColor(0, 114, 178),
        System::Kafka => RGBColor(230, 159, 0),
        System::KafkaSynced => RGBColor(213, 94, 0),
        System::Outside => RGBColor(0, 158, 115),
    }
}
