//! Draws how costs grow with the cluster, from the sums of runs that differ only in their size.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use plotters::coord::Shift;
use plotters::prelude::*;

use super::seen::Figures;
use crate::plot::{COLOURS, FONT};

const SIZE: (u32, u32) = (900, 620);
/// How far the axes reach beyond the largest cluster, and above the highest point.
const MARGIN: f64 = 1.1;
const LEGEND_ROOM: f64 = 1.5;

#[derive(Debug, Args)]
pub struct Growth {
    /// What scale-sum wrote, for each size. Each needs the orders calm, moves, kill and controller.
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

struct Panel {
    title: &'static str,
    /// The order that each line is drawn from, and its label.
    lines: [(&'static str, &'static str); 2],
    figure: fn(&Figures) -> f64,
}

const CALM_AND_MOVES: [(&str, &str); 2] = [("calm", "calm"), ("moves", "with moves")];
const PANELS: [Panel; 4] = [
    Panel {
        title: "The three controllers, % of a core",
        lines: CALM_AND_MOVES,
        figure: |it| it.controllers.cores * 100.0,
    },
    Panel {
        title: "The longest stall, ms",
        lines: [("kill", "a broker dies"), ("controller", "with the active controller")],
        figure: |it| it.stall_ms,
    },
    Panel {
        title: "Metadata to each broker, bytes a second",
        lines: CALM_AND_MOVES,
        figure: |it| it.controllers.peer_bytes / f64::from(it.brokers.nodes),
    },
    Panel {
        title: "The brokers' CPU for an event, microseconds",
        lines: CALM_AND_MOVES,
        figure: |it| it.brokers.cores * 1e6 / it.acknowledged_per_second,
    },
];

/// A cluster's size, and what was seen of each order there.
type Run = (f64, Vec<Figures>);

impl Growth {
    pub fn run(&self, out: &Path) -> Result<()> {
        let read =
            |file: &PathBuf| read(file).with_context(|| format!("cannot read {}", file.display()));
        let mut runs: Vec<Run> = self.files.iter().map(read).collect::<Result<_>>()?;
        runs.sort_by(|one, other| one.0.total_cmp(&other.0));
        let path = out.join("growth.svg");
        let canvas = SVGBackend::new(&path, SIZE).into_drawing_area();
        canvas.fill(&WHITE)?;
        for (panel, area) in PANELS.iter().zip(canvas.split_evenly((2, 2))) {
            panel.draw(&runs, &area)?;
        }
        Ok(canvas.present()?)
    }
}

fn read(file: &Path) -> Result<Run> {
    let orders: Vec<Figures> = serde_json::from_slice(&fs::read(file)?)?;
    let brokers = orders.iter().map(|it| it.brokers.nodes).max().context("it has no orders")?;
    Ok((brokers.into(), orders))
}

impl Panel {
    fn draw(&self, runs: &[Run], area: &DrawingArea<SVGBackend, Shift>) -> Result<()> {
        let points = |order: &str| {
            let point = |(size, orders): &Run| {
                Some((*size, (self.figure)(orders.iter().find(|it| it.name == order)?)))
            };
            Vec::from_iter(runs.iter().filter_map(point))
        };
        let lines = self.lines.map(|(order, label)| (label, points(order)));
        let all = lines.iter().flat_map(|(_, points)| points);
        let (right, top) = all.fold((1.0_f64, 1.0_f64), |(x, y), it| (x.max(it.0), y.max(it.1)));
        let mut chart = ChartBuilder::on(area)
            .caption(self.title, FONT)
            .margin(15)
            .x_label_area_size(40)
            .y_label_area_size(50)
            .build_cartesian_2d(0.0..right * MARGIN, 0.0..top * LEGEND_ROOM)?;
        let whole = |value: &f64| format!("{value:.0}");
        let mut mesh = chart.configure_mesh();
        mesh.x_desc("brokers").label_style(FONT).x_labels(6).y_labels(6).max_light_lines(0);
        mesh.x_label_formatter(&whole).y_label_formatter(&whole).draw()?;
        for ((label, points), colour) in lines.into_iter().zip(COLOURS) {
            let style = colour.stroke_width(2);
            let drawn = chart.draw_series(LineSeries::new(points, style).point_size(3))?;
            drawn.label(label).legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
        }
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::UpperLeft).label_font(FONT);
        Ok(legend.draw()?)
    }
}
