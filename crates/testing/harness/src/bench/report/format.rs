//! Numbers as the report shows them.

/// Shown for a figure that the run did not produce.
pub(super) const ABSENT: &str = "–";

/// Formats `value` with thousands separators, and with three significant digits below 100.
pub(super) fn format_number(value: f64) -> String {
    let magnitude = value.abs();
    if magnitude < 100.0 {
        let text = format!("{value:.*}", if magnitude < 10.0 { 2 } else { 1 });
        return text.trim_end_matches('0').trim_end_matches('.').to_owned();
    }
    let mut text = format!("{value:.0}");
    let first_digit_index = usize::from(value < 0.0);
    for index in (first_digit_index + 1..text.len().saturating_sub(2)).rev().step_by(3) {
        text.insert(index, ',');
    }
    text
}

pub(super) fn format_count(count: u64) -> String {
    format_number(count as f64)
}

pub(super) fn format_duration(duration_ms: f64) -> String {
    if duration_ms < 1000.0 {
        format!("{duration_ms:.0} ms")
    } else {
        format!("{} s", format_number(duration_ms / 1000.0))
    }
}

/// Uses binary units.
pub(super) fn format_bytes(byte_count: f64) -> String {
    const UNITS: [&str; 4] = ["B", "KiB", "MiB", "GiB"];
    let exponent = (byte_count.max(1.0).log(1024.0) as usize).min(UNITS.len() - 1);
    format!("{} {}", format_number(byte_count / 1024f64.powi(exponent as i32)), UNITS[exponent])
}

pub(super) fn format_optional<T>(value: Option<T>, format_value: impl FnOnce(T) -> String) -> String {
    value.map_or_else(|| ABSENT.to_owned(), format_value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_numbers_of_each_magnitude() {
        let values = [0.0, 0.254, 5.0, 10.0, 12.34, 99.99, 100.0, 999.6, 1_234_567.0, -123_456.0];
        let expected = ["0", "0.25", "5", "10", "12.3", "100", "100", "1,000", "1,234,567", "-123,456"];
        assert_eq!(values.map(format_number), expected);
        assert_eq!([0.0, 1536.0, 3e8].map(format_bytes), ["0 B", "1.5 KiB", "286 MiB"]);
    }
}
