//! `vireo demo`: lays out the demo's events for a terminal.

use std::{
    cell::Cell,
    io::{self, Write},
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use console::{Term, pad_str, style};
use indicatif::{ProgressBar, ProgressFinish};
use vireo_harness::{
    demo::{self, Check, DemoEvent, Row},
    network::Topology,
};
use vireo_runtime::wait_for_termination;

const SPINNER_INTERVAL: Duration = Duration::from_millis(100);
const INDENT: &str = "   ";
const CLIENT_LABEL_WIDTH: usize = 7;
const CLIENT_COLUMN_WIDTH: usize = 49;
const NODE_LABEL_WIDTH: usize = 10;
/// A narrower terminal shows the node's view below the client's.
const PAGE_WIDTH: usize = 104;

#[tokio::main(flavor = "current_thread")]
pub async fn run_demo(topology: Topology) -> Result<ExitCode> {
    let (started_at, executable, display) = (Instant::now(), std::env::current_exe()?, Display::new());
    display.print_lines(&[style("Vireo: a confidential settlement network").bold().to_string()]);
    display.spinner.set_message("Starting a network on this machine");
    let show_event = |event| display.show_event(event);
    tokio::select! {
        biased;
        () = wait_for_termination()? => bail!("interrupted"),
        result = demo::run_demo(&executable, topology, &show_event) => result?,
    }
    let (check_count, failure_count) = (display.check_count.get(), display.failure_count.get());
    let verdict = match failure_count {
        0 => style(format!("All {check_count} checks passed")).green(),
        _ => style(format!("{failure_count} of {check_count} checks failed")).red(),
    };
    let seconds = started_at.elapsed().as_secs_f64();
    let summary =
        format!("{} in {seconds:.0} s. The network is stopped and its files are deleted.", verdict.bold());
    display.print_lines(&[String::new(), summary]);
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

struct Display {
    spinner: ProgressBar,
    width: usize,
    check_count: Cell<usize>,
    failure_count: Cell<usize>,
}

impl Display {
    fn new() -> Self {
        let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        spinner.enable_steady_tick(SPINNER_INTERVAL);
        let width =
            Term::stdout().size_checked().map_or(PAGE_WIDTH, |(_, width)| PAGE_WIDTH.min(width.into()));
        Self { spinner, width, check_count: Cell::new(0), failure_count: Cell::new(0) }
    }

    /// Ignores a closed standard output, so that the demo still cleans up and reports its exit status.
    fn print_lines(&self, lines: &[String]) {
        self.spinner.suspend(|| drop(writeln!(io::stdout(), "{}", lines.join("\n"))));
    }

    fn wrap_text(&self, text: &str, first_indent: &str, indent: &str) -> Vec<String> {
        let options =
            textwrap::Options::new(self.width).initial_indent(first_indent).subsequent_indent(indent);
        textwrap::wrap(text, options).into_iter().map(String::from).collect()
    }

    fn show_event(&self, event: DemoEvent) {
        self.spinner.set_message("");
        let lines = match event {
            DemoEvent::Started { process_count, duration, challenge_window_ms, response_window_ms } => {
                let text = format!(
                    "{process_count} processes were started and funded in {:.1} s: 16 settlement nodes, 2 venues of 14 \
                     nodes, 3 gateways, an issuer and a challenger. For this demo the challenge window is shortened to \
                     {} s, and the response window to {} s. The settlement nodes check every trade, but see only \
                     commitments and pseudonyms, which are shown by their first 8 hex digits.",
                    duration.as_secs_f64(),
                    challenge_window_ms / 1000,
                    response_window_ms / 1000,
                );
                [vec![String::new()], self.wrap_text(&text, "", "")].concat()
            }
            DemoEvent::SceneStarted { number, title, description } => {
                self.spinner.set_message("Waiting for the final receipt");
                let heading = format!("{number}. {title} ");
                let rule = "─".repeat(self.width.saturating_sub(heading.len()));
                let heading = format!("{}{}", style(heading).cyan().bold(), style(rule).dim());
                [vec![String::new(), heading], self.wrap_text(description, INDENT, INDENT)].concat()
            }
            DemoEvent::Compared { client_name, client_rows, node_name, node_rows } => self.join_columns(
                format_column(
                    &format!("What the client {client_name} saw"),
                    &client_rows,
                    CLIENT_LABEL_WIDTH,
                ),
                format_column(&format!("What {node_name} stored"), &node_rows, NODE_LABEL_WIDTH),
            ),
            DemoEvent::Checked(Check { statement, has_passed }) => {
                self.check_count.update(|count| count + 1);
                self.failure_count.update(|count| count + usize::from(!has_passed));
                let mark = if has_passed { style("✓").green() } else { style("✗ FAILED:").red().bold() };
                self.wrap_text(&statement, &format!("{INDENT}{mark} "), &format!("{INDENT}  "))
            }
        };
        self.print_lines(&lines);
    }

    fn join_columns(&self, left: Vec<String>, right: Vec<String>) -> Vec<String> {
        let lines = if self.width < PAGE_WIDTH {
            [left, vec![String::new()], right].concat()
        } else {
            let get_cell = |column: &[String], index: usize| column.get(index).cloned().unwrap_or_default();
            let join_cells = |index| {
                let left_cell = get_cell(&left, index);
                let left_cell = pad_str(&left_cell, CLIENT_COLUMN_WIDTH, console::Alignment::Left, None);
                format!("{left_cell} {} {}", style("│").dim(), get_cell(&right, index))
            };
            (0..left.len().max(right.len())).map(join_cells).collect()
        };
        let lines = lines.iter().map(|line| format!("{INDENT}{line}").trim_end().to_owned());
        [String::new()].into_iter().chain(lines).chain([String::new()]).collect()
    }
}

fn format_column(title: &str, rows: &[Row], label_width: usize) -> Vec<String> {
    let format_row =
        |Row { label, text }: &Row| format!("{} {text}", style(format!("{label:<label_width$}")).dim());
    [style(title).bold().to_string()].into_iter().chain(rows.iter().map(format_row)).collect()
}
