//! Prints the rows of `sql` in constant memory.
//!
//! A read can run twice or fail late, and a table needs the widths of all rows. So the rows are first
//! formatted into a temporary file, one line each.

use std::{
    io::{self, BufRead, BufReader, BufWriter, Seek, Write},
    sync::Mutex,
};

use lazypage_client::{RowSpool, Value, json::convert_value};
use serde_json::Value as Json;
use tempfile::SpooledTempFile;

use crate::output::{ColumnWidths, ignore_broken_pipe};

/// A smaller result needs no file.
const MAX_MEMORY_BYTES: usize = 4 << 20;
/// No cell contains it, because control characters are escaped.
const CELL_SEPARATOR: &str = "\t";

/// The formatted rows of one statement.
pub struct SpooledRows {
    is_json: bool,
    state: Mutex<State>,
}

struct State {
    lines: BufWriter<SpooledTempFile>,
    widths: ColumnWidths,
}

impl Default for State {
    fn default() -> Self {
        let lines = BufWriter::new(SpooledTempFile::new(MAX_MEMORY_BYTES));
        Self { lines, widths: ColumnWidths::default() }
    }
}

pub fn format_cell(value: &Value) -> String {
    match value {
        Value::Text(text) => text.clone(),
        value => value.to_string(),
    }
}

impl RowSpool for SpooledRows {
    fn clear_rows(&self) -> lazypage_client::Result<()> {
        drop(self.take_state());
        Ok(())
    }

    fn append_row(&self, row: Vec<Value>) -> lazypage_client::Result<()> {
        let state = &mut *self.state.lock().expect("no holder of the lock panics");
        let line = if self.is_json {
            row.iter().map(convert_value).collect::<Json>().to_string()
        } else {
            let mut cells: Vec<_> = row.iter().map(format_cell).collect();
            state.widths.add_row(&mut cells);
            cells.join(CELL_SEPARATOR)
        };
        Ok(writeln!(state.lines, "{line}")?)
    }
}

impl SpooledRows {
    pub fn new(is_json: bool) -> Self {
        Self { is_json, state: Mutex::default() }
    }

    fn take_state(&self) -> State {
        std::mem::take(&mut self.state.lock().expect("no holder of the lock panics"))
    }

    /// Prints the rows as a table below `columns`.
    pub fn print_table(&self, mut columns: Vec<String>) -> io::Result<()> {
        let State { lines, mut widths } = self.take_state();
        widths.add_row(&mut columns);
        print_buffered(|output| {
            output.write_all(widths.format_row(&columns).as_bytes())?;
            read_lines(lines)?.try_for_each(|line| {
                let line = line?;
                let cells = Vec::from_iter(line.split(CELL_SEPARATOR));
                output.write_all(widths.format_row(&cells).as_bytes())
            })
        })
    }

    /// Prints the object `fields`, with the rows as its field `rows`.
    pub fn print_json(&self, fields: &Json) -> io::Result<()> {
        let fields = fields.as_object().into_iter().flatten().filter(|(name, _)| *name != "rows");
        print_buffered(|output| {
            output.write_all(b"{")?;
            for (name, value) in fields {
                write!(output, "{}:{value},", Json::from(name.as_str()))?;
            }
            output.write_all(br#""rows":["#)?;
            for (index, line) in read_lines(self.take_state().lines)?.enumerate() {
                write!(output, "{}{}", if index > 0 { "," } else { "" }, line?)?;
            }
            output.write_all(b"]}\n")
        })
    }
}

fn read_lines(lines: BufWriter<SpooledTempFile>) -> io::Result<io::Lines<impl BufRead>> {
    let mut file = lines.into_inner()?;
    file.rewind()?;
    Ok(BufReader::new(file).lines())
}

fn print_buffered(print: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> io::Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    ignore_broken_pipe(print(&mut output).and_then(|()| output.flush()))
}
