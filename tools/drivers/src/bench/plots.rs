//! Latency against load, and latency through a crash or an overload, as SVG.

use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

use super::{faults::Cost, figures::Results, rows::SWEEP};
use crate::{
    crash::{Crash, TARGET_P99},
    load::{Bucket, Percentiles, Report},
};

/// Told apart by colour-blind readers too.
const COLOURS: [RGBColor; 3] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(0, 158, 115)];
const TICKS: [f64; 13] = [1., 2., 5., 10., 20., 50., 100., 200., 500., 1000., 2000., 5000., 10_000.];

/// One without a latency is a miss, and is marked at the top edge.
type Point = (f64, Option<f64>);

struct Plot {
    title: String,
    x_label: &'static str,
    lines: Vec<(&'static str, Vec<Point>)>,
}

pub fn draw_all(results: &Results, out: &Path) -> Result<()> {
    let sweep: Vec<_> = results.runs.iter().filter(|run| run.name.starts_with(SWEEP)).map(|run| &run.report).collect();
    if !sweep.is_empty() {
        against_load(&sweep).draw(&out.join("latency-against-load.svg"))?;
    }
    for run in &results.runs {
        if let Some(crash) = &run.crash {
            let path = out.join(format!("latency-{}.svg", run.name.replace(' ', "-")));
            through_crash(&run.name, &run.report, crash).draw(&path)?;
        }
    }
    for cost in &results.faults {
        through_fault(cost, results.rate).draw(&out.join(format!("fault-{}.svg", cost.name)))?;
    }
    Ok(())
}

fn through_fault(cost: &Cost, rate: f64) -> Plot {
    let line = |pick: fn(&Percentiles) -> Option<f64>| cost.series.iter().map(|(at, it)| (*at, pick(it))).collect();
    Plot {
        title: format!("Request to gateway, each 100 ms: {} for {:.0} s at {rate}/s", cost.name, cost.lasted),
        x_label: "seconds from the fault to the request",
        lines: vec![("p50", line(|it| it.p50)), ("p99", line(|it| it.p99))],
    }
}

fn against_load(sweep: &[&Report]) -> Plot {
    let line = |pick: fn(Percentiles) -> Option<f64>| {
        sweep.iter().map(|report| (report.rate, pick(report.to_gateway.all.percentiles()))).collect()
    };
    let lines = vec![("p50", line(|all| all.p50)), ("p99", line(|all| all.p99)), ("p99.9", line(|all| all.p999))];
    Plot { title: "Request to gateway, against load".into(), x_label: "checkouts a second", lines }
}

fn through_crash(name: &str, report: &Report, crash: &Crash) -> Plot {
    let near = report.series.iter().filter(|bucket| (-3.0..7.0).contains(&(bucket.at - crash.at)));
    let line = |pick: fn(&Bucket) -> Percentiles| {
        near.clone()
            .filter(|bucket| pick(bucket).count > 0)
            .map(|bucket| (bucket.at - crash.at, pick(bucket).p99))
            .collect()
    };
    Plot {
        title: format!("Request to gateway, p99 of each 100 ms: hot {name} at {}/s", report.rate),
        x_label: "seconds from the kill to the request",
        lines: vec![
            ("other checkouts", line(|bucket| bucket.to_gateway.others)),
            ("on the hot shard", line(|bucket| bucket.to_gateway.hot)),
        ],
    }
}

/// `began` is when the trouble did, in seconds after the warm-up.
pub fn draw_overload(name: &str, report: &Report, began: f64, out: &Path) -> Result<()> {
    let line = |pick: fn(&Bucket) -> Percentiles| {
        let sampled = report.series.iter().filter(|bucket| pick(bucket).count > 0);
        sampled.map(|bucket| (bucket.at - began, pick(bucket).p99)).collect()
    };
    let plot = Plot {
        title: format!("Admission to gateway, p99 of each 100 ms: {name}"),
        x_label: "seconds from the start of the trouble to the first attempt",
        lines: vec![
            ("other checkouts", line(|bucket| bucket.admitted.others)),
            ("on the hot shard", line(|bucket| bucket.admitted.hot)),
        ],
    };
    plot.draw(&out.join(format!("latency-{}.svg", name.replace(' ', "-"))))
}

impl Plot {
    fn draw(&self, path: &Path) -> Result<()> {
        let points = || self.lines.iter().flat_map(|(_, points)| points);
        let (left, right) = points().fold((0.0, 1.0), |(left, right), &(x, _)| (x.min(left), x.max(right)));
        let (low, high) =
            points().filter_map(|point| point.1).fold((5.0, 20.0), |(low, high), y| (y.min(low), y.max(high)));
        let (bottom, top) = (0.9 * f64::max(low, 0.1), 1.5 * high);
        let ticks = TICKS.into_iter().filter(|tick| (bottom..top).contains(tick)).collect();

        let canvas = SVGBackend::new(path, (860, 460)).into_drawing_area();
        canvas.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&canvas)
            .caption(&self.title, ("sans-serif", 20))
            .margin(20)
            .x_label_area_size(45)
            .y_label_area_size(60)
            .build_cartesian_2d(left..right, (bottom..top).log_scale().with_key_points(ticks))?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.1))
            .label_style(("sans-serif", 15))
            .x_desc(self.x_label)
            .y_desc("milliseconds (a cross is a miss)")
            .x_label_formatter(&|x| format!("{}", (x * 10.0).round() / 10.0))
            .y_label_formatter(&|y| format!("{y}"))
            .draw()?;

        let swatch = |style: ShapeStyle| move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style);
        for ((label, points), colour) in self.lines.iter().zip(COLOURS) {
            let style = colour.stroke_width(2);
            let line = points.iter().map(|&(x, y)| (x, y.unwrap_or(top)));
            chart.draw_series(LineSeries::new(line, style).point_size(1))?.label(*label).legend(swatch(style));
            chart.draw_series(
                points.iter().filter(|point| point.1.is_none()).map(|&(x, _)| Cross::new((x, top), 4, style)),
            )?;
        }
        let grey = BLACK.mix(0.5).stroke_width(1);
        let target = DashedLineSeries::new([(left, TARGET_P99), (right, TARGET_P99)], 6, 4, grey);
        chart.draw_series(target)?.label("target").legend(swatch(grey));
        let mut legend = chart.configure_series_labels();
        legend
            .position(SeriesLabelPosition::UpperLeft)
            .label_font(("sans-serif", 15))
            .background_style(WHITE)
            .draw()?;
        Ok(canvas.present()?)
    }
}
