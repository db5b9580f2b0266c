//! The progress bars of long commands. They are drawn only on a terminal, from their first increment on.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub fn create_progress_bar(item_count: u64, item_name: &str) -> ProgressBar {
    apply_template(
        item_count,
        &format!("{{wide_bar}} {{human_pos}} of {{human_len}} {item_name}, {{eta}} left"),
    )
}

/// Returns a callback that shows the processed bytes and their total, until it is dropped.
pub fn create_byte_reporter() -> impl Fn(u64, u64) {
    let progress_bar = apply_template(0, "{wide_bar} {bytes} of {total_bytes}, {eta} left");
    move |byte_count, total_byte_count| {
        progress_bar.update(|state| {
            state.set_len(total_byte_count);
            state.set_pos(byte_count);
        })
    }
}

fn apply_template(length: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear)
}
