//! One definition of a table for three readers: aligned text for people, JSON for programs, CSV for spreadsheets.

use std::{
    borrow::Cow,
    io::{self, Write},
    sync::Arc,
};

use serde::ser::{Serialize, SerializeMap, Serializer};
use vireo_tables::FORMULA_PREFIXES;

/// An empty cell of any kind is `null` in JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    /// May hold users' text, which no output lets act as a formula or a terminal control sequence.
    Text(&'static str),
    /// An exact decimal, which is a string in JSON.
    Decimal(&'static str),
    /// An unsigned integer, which is a number in JSON.
    Integer(&'static str),
}

impl Column {
    pub fn get_name(self) -> &'static str {
        let (Self::Text(name) | Self::Decimal(name) | Self::Integer(name)) = self;
        name
    }
}

/// Its rows are computed as they are written. Each has one cell for each column.
pub struct Table<'a> {
    columns: Vec<Column>,
    rows: Box<dyn Iterator<Item = Vec<String>> + 'a>,
}

impl<'a> Table<'a> {
    pub fn new<const N: usize>(
        columns: [Column; N],
        rows: impl IntoIterator<Item = [String; N]> + 'a,
    ) -> Self {
        Self { columns: columns.into(), rows: Box::new(rows.into_iter().map(Vec::from)) }
    }

    pub fn remove_columns(self, names: &[&str]) -> Self {
        let is_kept: Vec<_> = self.columns.iter().map(|column| !names.contains(&column.get_name())).collect();
        let columns = self.columns.into_iter().filter(|column| !names.contains(&column.get_name())).collect();
        let rows = self.rows.map(move |mut row| {
            let mut is_kept = is_kept.iter();
            row.retain(|_| is_kept.next() == Some(&true));
            row
        });
        Self { columns, rows: Box::new(rows) }
    }

    /// Empties the cells of the columns of `names`.
    pub fn clear_columns(self, names: &[&str]) -> Self {
        let indexes = Vec::from_iter(
            (0..self.columns.len()).filter(|&index| names.contains(&self.columns[index].get_name())),
        );
        let rows = self.rows.map(move |mut row| {
            indexes.iter().for_each(|&index| row[index].clear());
            row
        });
        Self { columns: self.columns, rows: Box::new(rows) }
    }

    /// Writes RFC 4180 with a header row. Text that a spreadsheet would run as a formula gets a leading apostrophe.
    pub fn write_csv(self, output: impl Write) -> io::Result<()> {
        let mut output = io::BufWriter::new(output);
        let names: Vec<_> = self.columns.iter().map(|column| column.get_name()).collect();
        writeln!(output, "{}", names.join(","))?;
        for mut row in self.rows {
            for (column, cell) in self.columns.iter().zip(&mut row) {
                if matches!(column, Column::Text(_)) {
                    escape_csv_text(cell);
                }
            }
            writeln!(output, "{}", row.join(","))?;
        }
        output.flush()
    }

    /// Returns an object for each row, as the elements of a JSON array.
    pub fn into_json_rows(self) -> Vec<impl Serialize + use<>> {
        let columns: Arc<[Column]> = self.columns.into();
        self.rows.map(|cells| JsonRow { columns: columns.clone(), cells }).collect()
    }

    /// Writes aligned columns, and omits those that are empty in every row.
    pub fn write_text(self, mut output: impl Write) -> io::Result<()> {
        let rows: Vec<_> = self.rows.collect();
        let header: Vec<_> = self.columns.iter().map(|column| column.get_name().to_uppercase()).collect();
        let measure_column = |index: usize| {
            let widths = rows.iter().map(|row| escape_controls(&row[index]).chars().count());
            let width = widths.max().unwrap_or(1);
            (width > 0).then(|| (index, width.max(header[index].len())))
        };
        let widths: Vec<_> = (0..header.len()).filter_map(measure_column).collect();
        for row in [&header].into_iter().chain(&rows) {
            let cells = widths.iter().map(|&(index, width)| match self.columns[index] {
                Column::Text(_) => format!("{:<width$}", escape_controls(&row[index])),
                Column::Decimal(_) | Column::Integer(_) => format!("{:>width$}", row[index]),
            });
            writeln!(output, "{}", cells.collect::<Vec<_>>().join("  ").trim_end())?;
        }
        Ok(())
    }
}

/// Also quotes a semicolon, at which many spreadsheets split cells. The `csv` crate has no option for that.
fn escape_csv_text(cell: &mut String) {
    if cell.contains(char::is_control) {
        *cell = escape_controls(cell).into_owned();
    }
    if cell.trim_start().starts_with(FORMULA_PREFIXES) {
        cell.insert(0, '\'');
    }
    if cell.contains([',', ';', '"']) {
        *cell = format!("\"{}\"", cell.replace('"', "\"\""));
    }
}

/// Returns `text` with its control characters escaped.
pub fn escape_controls(text: &str) -> Cow<'_, str> {
    let escape_character = |character: char| {
        if character.is_control() { character.escape_debug().to_string() } else { character.to_string() }
    };
    if text.contains(char::is_control) { text.chars().map(escape_character).collect() } else { text.into() }
}

struct JsonRow {
    columns: Arc<[Column]>,
    cells: Vec<String>,
}

impl Serialize for JsonRow {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.columns.len()))?;
        for (column, cell) in self.columns.iter().zip(&self.cells) {
            match column {
                Column::Integer(name) => map.serialize_entry(name, &cell.parse::<u64>().ok())?,
                _ => map.serialize_entry(column.get_name(), &Some(cell).filter(|cell| !cell.is_empty()))?,
            }
        }
        map.end()
    }
}

#[cfg(test)]
mod tests {
    use super::{Column::*, *};

    fn create_table() -> Table<'static> {
        let rows = [["=1+1", "", "1.50", "7"], [" @A1", "", "", "12"], ["a,\"b\"\u{1b}", "", "-2", ""]];
        let columns = [Text("id"), Text("note"), Decimal("amount"), Integer("height")];
        Table::new(columns, rows.map(|row| row.map(String::from)))
    }

    fn write_string(write: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> String {
        let mut output = Vec::new();
        write(&mut output).unwrap();
        String::from_utf8(output).unwrap()
    }

    #[test]
    fn keep_text_from_acting_as_a_formula() {
        assert_eq!(
            write_string(|output| create_table().remove_columns(&["note"]).write_csv(output)),
            "id,amount,height\n'=1+1,1.50,7\n' @A1,,12\n\"a,\"\"b\"\"\\u{1b}\",-2,\n"
        );
    }

    #[test]
    fn quote_semicolons_and_escape_control_characters_in_csv() {
        let table = Table::new([Text("id")], ["a;=1+1", "a\u{1}b\nc"].map(|id| [id.to_owned()]));
        assert_eq!(write_string(|output| table.write_csv(output)), "id\n\"a;=1+1\"\na\\u{1}b\\nc\n");
    }

    #[test]
    fn align_text_and_escape_control_characters() {
        let text = write_string(|output| create_table().write_text(output));
        assert_eq!(text.lines().nth(1), Some("=1+1           1.50       7"));
        assert!(!text.contains("NOTE") && !text.contains('\u{1b}'), "{text}");
    }

    #[test]
    fn write_decimals_as_json_strings() {
        assert_eq!(
            serde_json::to_string(&create_table().into_json_rows()[0]).unwrap(),
            r#"{"id":"=1+1","note":null,"amount":"1.50","height":7}"#
        );
    }
}
