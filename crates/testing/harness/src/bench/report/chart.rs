//! A time series chart as inline SVG.

use std::fmt::Write;

use maud::{Markup, html};

use super::format::format_number;

const WIDTH: f64 = 540.0;
const HEIGHT: f64 = 220.0;
const LEFT: f64 = 54.0;
const RIGHT: f64 = WIDTH - 16.0;
const TOP: f64 = 10.0;
const BOTTOM: f64 = HEIGHT - 24.0;
const MAX_TIME_TICKS: f64 = 8.0;
const MAX_VALUE_TICKS: f64 = 5.0;
/// A line is interrupted between samples that are further apart than this.
const MAX_SAMPLE_GAP_SECONDS: f64 = 2.5;

/// Seconds from replay time zero, and a value.
pub(super) type Point = (f64, f64);

pub(super) struct Line {
    pub label: String,
    /// The name of a colour in the style sheet.
    pub colour: String,
    pub points: Vec<Point>,
}

impl Line {
    pub fn new(label: &str, colour: &str, points: impl Iterator<Item = Point>) -> Self {
        Self { label: label.into(), colour: colour.into(), points: points.collect() }
    }

    fn get_style(&self) -> String {
        format!("color:var(--{})", self.colour)
    }
}

/// A period with a fault or an attack.
pub(super) struct Band {
    pub start_seconds: f64,
    pub end_seconds: f64,
    pub label: String,
    /// `fault` or `attack`.
    pub class: &'static str,
}

/// What the charts of one run share.
pub(super) struct TimeAxis {
    pub end_seconds: f64,
    pub bands: Vec<Band>,
}

#[derive(Default)]
pub(super) struct Chart {
    pub title: &'static str,
    pub unit: &'static str,
    pub lines: Vec<Line>,
    /// Whether the lines are areas on top of each other. They must then have the same times.
    pub is_stacked: bool,
    /// A horizontal line with its label.
    pub limit: Option<(f64, &'static str)>,
}

/// Maps times and values to the SVG's coordinates.
struct Scale {
    end_seconds: f64,
    max_value: f64,
}

impl Scale {
    fn compute_x(&self, seconds: f64) -> f64 {
        (LEFT + (RIGHT - LEFT) * (seconds / self.end_seconds).clamp(0.0, 1.0)).round()
    }

    fn compute_y(&self, value: f64) -> f64 {
        (BOTTOM - (BOTTOM - TOP) * (value / self.max_value).clamp(0.0, 1.0)).round()
    }

    fn create_path(&self, points: &[Point], max_gap_seconds: f64) -> String {
        let (mut path, mut previous_seconds) = (String::new(), None);
        for &(seconds, value) in points {
            let is_continued = previous_seconds
                .replace(seconds)
                .is_some_and(|previous| seconds - previous <= max_gap_seconds);
            let (x, y) = (self.compute_x(seconds), self.compute_y(value));
            // The empty segment after a move makes an isolated sample visible.
            if is_continued { write!(path, "L{x} {y}") } else { write!(path, "M{x} {y}h0") }
                .expect("a string grows");
        }
        path
    }

    fn create_area(&self, points: &[Point]) -> String {
        let start_x = points.first().map_or(LEFT, |point| self.compute_x(point.0));
        format!("{}V{BOTTOM}H{start_x}Z", self.create_path(points, f64::INFINITY))
    }
}

impl Chart {
    pub fn render(mut self, axis: &TimeAxis) -> Markup {
        self.lines.retain(|line| !line.points.is_empty());
        if self.is_stacked {
            stack_lines(&mut self.lines);
        }
        let values = self.lines.iter().flat_map(|line| &line.points).map(|point| point.1);
        let max_value = values.chain(self.limit.map(|limit| limit.0)).fold(1.0, f64::max);
        let value_step = compute_tick_step(max_value, MAX_VALUE_TICKS);
        let time_step = compute_tick_step(axis.end_seconds, MAX_TIME_TICKS).max(1.0);
        let scale =
            Scale { end_seconds: axis.end_seconds, max_value: (max_value / value_step).ceil() * value_step };
        html! {
            figure {
                figcaption { b { (self.title) } " " span { (self.unit) } }
                svg viewBox=(format!("0 0 {WIDTH} {HEIGHT}")) role="img" aria-label=(self.title) {
                    @for (band, number) in axis.bands.iter().zip(1..) { (render_band(band, number, &scale)) }
                    @for value in list_ticks(scale.max_value, value_step) {
                        @let y = scale.compute_y(value);
                        line.grid x1=(LEFT) x2=(RIGHT) y1=(y) y2=(y) {}
                        text x=(LEFT - 7.0) y=(y + 4.0) text-anchor="end" { (format_number(value)) }
                    }
                    @for seconds in list_ticks(axis.end_seconds, time_step) {
                        text x=(scale.compute_x(seconds)) y=(BOTTOM + 17.0) text-anchor="middle" { (seconds) " s" }
                    }
                    @if self.is_stacked {
                        @for line in self.lines.iter().rev() {
                            path.area style=(line.get_style()) d=(scale.create_area(&line.points)) { title { (line.label) } }
                        }
                    } @else {
                        @for line in &self.lines {
                            @let path = scale.create_path(&line.points, MAX_SAMPLE_GAP_SECONDS);
                            path.line style=(line.get_style()) d=(path) { title { (line.label) } }
                        }
                    }
                    @if let Some((value, _)) = self.limit {
                        line.limit x1=(LEFT) x2=(RIGHT) y1=(scale.compute_y(value)) y2=(scale.compute_y(value)) {}
                    }
                }
                ul.legend {
                    @for line in &self.lines { li { i style=(line.get_style()) {} (line.label) } }
                    @if let Some((_, label)) = self.limit { li { i.limit {} (label) } }
                }
            }
        }
    }
}

fn render_band(band: &Band, number: u32, scale: &Scale) -> Markup {
    let (start_x, end_x) = (scale.compute_x(band.start_seconds), scale.compute_x(band.end_seconds));
    html! {
        rect class=(band.class) x=(start_x) y=(TOP) width=((end_x - start_x).max(2.0)) height=(BOTTOM - TOP) {
            title { (band.label) }
        }
        text.marker x=(start_x + 1.0) y=(TOP - 2.0) { (number) }
    }
}

/// Adds to each line the values of the lines before it.
fn stack_lines(lines: &mut [Line]) {
    let mut totals = vec![0.0; lines.first().map_or(0, |line| line.points.len())];
    for line in lines {
        for (point, total) in line.points.iter_mut().zip(&mut totals) {
            *total += point.1;
            point.1 = *total;
        }
    }
}

/// Returns the smallest of 1, 2 or 5 times a power of ten that divides `range` into at most `max_count` steps.
fn compute_tick_step(range: f64, max_count: f64) -> f64 {
    let min_step = range / max_count;
    let power = 10f64.powf(min_step.log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|factor| factor * power)
        .find(|&step| step >= min_step)
        .unwrap_or(10.0 * power)
}

fn list_ticks(max_value: f64, step: f64) -> impl Iterator<Item = f64> {
    (0..=(max_value / step + 1e-9) as u32).map(move |index| f64::from(index) * step)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn choose_round_tick_steps() {
        assert_eq!(
            [4.0, 11.0, 320.0, 2_500.0].map(|range| compute_tick_step(range, 5.0)),
            [1.0, 5.0, 100.0, 500.0]
        );
    }

    #[test]
    fn interrupt_a_line_at_missing_samples_and_escape_labels() {
        let line = Line::new("<script>", "accent", [(0.0, 0.0), (1.0, 5.0), (10.0, 5.0)].into_iter());
        let chart = Chart { lines: vec![line], ..Chart::default() };
        let markup = chart.render(&TimeAxis { end_seconds: 10.0, bands: Vec::new() }).into_string();
        assert!(markup.contains(r#"d="M54 196h0L101 10M524 10h0""#), "{markup}");
        assert!(markup.contains("&lt;script&gt;") && !markup.contains("<script>"));
    }
}
