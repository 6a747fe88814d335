//! The report as one page with no outside assets: waits and throughput over time, faults marked.

use std::collections::BTreeMap;

use tidewater_workload::to_ms;

use super::{Report, Second};
use crate::record::Run;

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 280.0;
const LEFT: f64 = 64.0;
const MARGIN: f64 = 28.0;
const COLOURS: [&str; 2] = ["#e08a1e", "#2b7fc4"];

/// A line's name, and its value in each second that has one.
type Series = (&'static str, fn(&Second) -> Option<f64>);

pub fn page(report: &Report, run: &Run) -> String {
    let waits: [Series; 2] = [
        ("slowest", |second| (second.lines > 0).then_some(second.cycle_ms.max)),
        ("median", |second| (second.lines > 0).then_some(second.cycle_ms.p50)),
    ];
    let rates: [Series; 2] = [
        ("offered", |second| Some(second.offered as f64)),
        ("committed", |second| Some(second.committed as f64)),
    ];
    let headlines = report.headlines().into_iter().map(|(name, value)| [name.into(), value]);
    let targets = report.targets.iter().map(|target| [target.figure.into(), target.to_string()]);
    let stages = report.stages_ms.iter().map(|(stage, waits)| {
        [
            stage.replace('_', " "),
            waits.p50.to_string(),
            waits.p99.to_string(),
            waits.max.to_string(),
        ]
    });
    let slowest = report.slowest_lines.iter().map(|line| {
        let cycle = line.cycle_ms.map_or("never".into(), |ms| format!("{ms:.0}"));
        [line.venue.to_string(), line.due_ms.to_string(), line.txs.to_string(), cycle]
    });
    let checked = report.checked.iter().map(|(what, n)| [what.replace('_', " "), n.to_string()]);
    [
        include_str!("page.html").into(),
        table(None, headlines),
        report.problems().map(|problem| format!("<pre>{}</pre>", escape(&problem))).collect(),
        "<h2>Beside the targets, as set for 150 validators on real machines</h2>".into(),
        table(None, targets),
        "<h2>Cycle time in ms, by the second in which the line was due</h2>".into(),
        chart(&report.timeline, &waits, run),
        "<h2>Transactions a second</h2>".into(),
        chart(&report.timeline, &rates, run),
        "<h2>Where a batch's wait goes, in ms</h2>".into(),
        table(Some(["Stage", "p50", "p99", "max"]), stages),
        "<h2>What was checked</h2>".into(),
        table(None, checked),
        "<h2>The slowest lines</h2>".into(),
        table(Some(["Venue", "Due, ms", "Transactions", "Cycle time, ms"]), slowest),
    ]
    .join("\n")
}

fn table<const N: usize>(
    heading: Option<[&str; N]>,
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let cells = |tag, cells: &[String]| -> String {
        cells.iter().map(|cell| format!("<{tag}>{}</{tag}>", escape(cell))).collect()
    };
    let heading =
        heading.map(|names| format!("<tr>{}</tr>", cells("th", &names.map(String::from))));
    let row =
        |row: [String; N]| format!("<tr>{}{}</tr>", cells("th", &row[..1]), cells("td", &row[1..]));
    format!("<table>{}</table>", heading.into_iter().chain(rows.map(row)).collect::<String>())
}

fn chart(timeline: &[Second], series: &[Series], run: &Run) -> String {
    let values = series.iter().flat_map(|(_, value)| timeline.iter().filter_map(value));
    let highest = values.filter(|value| value.is_finite()).fold(1.0, f64::max);
    let (y_step, seconds) = (round_step(highest / 5.0), timeline.len() as f64);
    let top = (highest / y_step).ceil() * y_step;
    let floor = HEIGHT - MARGIN;
    let x = |s: f64| LEFT + (WIDTH - LEFT - MARGIN) * s / seconds;
    // A wait that never ended runs off to the top.
    let y = |value: f64| floor - (floor - MARGIN) * value.min(top) / top;
    let ticks = |step: f64, end: f64| (0..=(end / step) as u64).map(move |n| n as f64 * step);

    let mut svg = vec![format!(
        r#"<rect class="warmup" x="{LEFT}" y="{MARGIN}" width="{:.1}" height="{}"/>"#,
        x(run.timed().start as f64 / 1000.0) - LEFT,
        floor - MARGIN
    )];
    for value in ticks(y_step, top) {
        let (y, right, label) = (y(value), x(seconds), LEFT - 8.0);
        svg.push(format!(
            r#"<line class="grid" x1="{LEFT}" x2="{right}" y1="{y:.1}" y2="{y:.1}"/>"#
        ));
        svg.push(format!(
            r#"<text x="{label}" y="{y:.1}" dy="4" text-anchor="end">{value}</text>"#
        ));
    }
    for s in ticks(round_step(seconds / 10.0), seconds) {
        let x = x(s);
        svg.push(format!(
            r#"<text x="{x:.1}" y="{floor}" dy="18" text-anchor="middle">{s} s</text>"#
        ));
    }
    for (((name, value), colour), slot) in series.iter().zip(COLOURS).zip(0u32..) {
        let point = |second: &Second| {
            Some(format!("{:.1},{:.1} ", x(second.s as f64 + 0.5), y(value(second)?)))
        };
        let points: String = timeline.iter().filter_map(point).collect();
        let legend = LEFT + 90.0 * f64::from(slot);
        svg.push(format!(r#"<polyline class="series" stroke="{colour}" points="{points}"/>"#));
        svg.push(format!(r#"<text x="{legend}" y="14" style="fill:{colour}">— {name}</text>"#));
    }
    for ((at_ms, what), turn) in marks(run).into_iter().zip((1..=3).cycle()) {
        let (x, label) = (x(at_ms as f64 / 1000.0), MARGIN + 14.0 * f64::from(turn));
        svg.push(format!(
            r#"<line class="fault" x1="{x:.1}" x2="{x:.1}" y1="{MARGIN}" y2="{floor}"/>"#
        ));
        svg.push(format!(
            r#"<text class="fault" x="{x:.1}" dx="4" y="{label}">{}</text>"#,
            what.join(", ")
        ));
    }
    format!(r#"<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img">{}</svg>"#, svg.concat())
}

/// What happens at each moment of the scenario.
fn marks(Run { scenario, .. }: &Run) -> BTreeMap<u64, Vec<String>> {
    let mut liars = BTreeMap::<u64, usize>::new();
    for entry in &scenario.liars {
        *liars.entry(to_ms(entry.at_s)).or_default() += entry.validators.len();
    }
    let mut marks: BTreeMap<_, _> =
        liars.iter().map(|(&ms, n)| (ms, vec![format!("{n} lie")])).collect();
    for fault in &scenario.faults {
        marks.entry(fault.at_ms()).or_default().push(match fault.validators.len() {
            0 => fault.action.to_string(),
            count => format!("{} {count}", fault.action),
        });
    }
    for decree in &scenario.decrees {
        marks.entry(decree.at_ms()).or_default().push("decree".into());
    }
    marks
}

/// The least of 1, 2, 5, 10, 20 and so on that is at least `least`.
fn round_step(least: f64) -> f64 {
    let power = 10f64.powf(least.max(1.0).log10().floor());
    [power, 2.0 * power, 5.0 * power]
        .into_iter()
        .find(|&step| step >= least)
        .unwrap_or(10.0 * power)
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
