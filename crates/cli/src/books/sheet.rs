//! Rows for a terminal or a spreadsheet, written one at a time.

use std::fmt::Display;
use std::io::{self, Write};

use tidewater_types::{CycleLine, Nonce};

/// A column's name, and its width in a table.
#[derive(Clone, Copy)]
pub enum Column {
    Text(&'static str, usize),
    Number(&'static str, usize),
    /// A number that only programs need, so that a table leaves it out.
    OnlyInCsv(&'static str),
    /// A number that CSV has at the end of its row, since programs count the earlier columns.
    LastInCsv(&'static str, usize),
}

pub struct Sheet<'a, const WIDTH: usize> {
    columns: [Column; WIDTH],
    out: Out<'a>,
}

enum Out<'a> {
    Table(&'a mut dyn Write),
    Csv(Box<csv::Writer<&'a mut dyn Write>>),
}

impl<'a, const WIDTH: usize> Sheet<'a, WIDTH> {
    /// Writes the heading.
    pub fn begin(out: &'a mut dyn Write, csv: bool, columns: [Column; WIDTH]) -> io::Result<Self> {
        let out =
            if csv { Out::Csv(csv::Writer::from_writer(out).into()) } else { Out::Table(out) };
        let mut sheet = Self { columns, out };
        let names = columns.map(Column::name);
        sheet.row(names.each_ref().map(|name| name as _))?;
        Ok(sheet)
    }

    pub fn row(&mut self, cells: [&dyn Display; WIDTH]) -> io::Result<()> {
        let cells = self.columns.iter().zip(cells.map(ToString::to_string));
        match &mut self.out {
            Out::Csv(out) => {
                let mut cells = Vec::from_iter(cells);
                cells.sort_by_key(|(column, _)| matches!(column, Column::LastInCsv(..)));
                Ok(out.write_record(cells.into_iter().map(|(column, cell)| column.defuse(cell)))?)
            }
            Out::Table(out) => {
                let padded: Vec<_> = cells.filter_map(|(column, cell)| column.pad(&cell)).collect();
                writeln!(out, "{}", padded.join("  ").trim_end())
            }
        }
    }

    pub fn end(self) -> io::Result<()> {
        if let Out::Csv(mut out) = self.out { out.flush() } else { Ok(()) }
    }
}

impl Column {
    fn name(self) -> &'static str {
        use Column::{LastInCsv, Number, OnlyInCsv, Text};
        let (Text(name, _) | Number(name, _) | OnlyInCsv(name) | LastInCsv(name, _)) = self;
        name
    }

    fn pad(self, cell: &str) -> Option<String> {
        Some(match self {
            Self::Text(_, width) => format!("{:<width$}", cell.replace(char::is_control, "?")),
            Self::Number(_, width) | Self::LastInCsv(_, width) => format!("{cell:>width$}"),
            Self::OnlyInCsv(_) => return None,
        })
    }

    fn defuse(self, cell: String) -> String {
        if matches!(self, Self::Text(..)) { defuse(&cell) } else { cell }
    }
}

/// A cell that may be empty.
pub fn cell(value: Option<impl Display>) -> String {
    value.map(|it| it.to_string()).unwrap_or_default()
}

/// The cells `nonce`, `id` and `line`.
pub fn place(nonce: Option<Nonce>, cycle: Option<CycleLine>) -> [String; 3] {
    [cell(nonce), cell(cycle.map(|it| it.id)), cell(cycle.and_then(|it| it.line))]
}

/// Another venue chooses the reference on a credit, and a spreadsheet would run one that looks like
/// a formula. A spreadsheet that splits lines at semicolons, as most do in Europe, begins a cell in
/// the middle of the text. So an apostrophe goes before a formula's first sign wherever a cell could
/// begin. An apostrophe in such a place gets one too, so this can be undone.
fn defuse(text: &str) -> String {
    let (mut safe, mut may_begin_cell) = (String::with_capacity(text.len()), true);
    for sign in text.chars() {
        if may_begin_cell && matches!(sign, '=' | '+' | '-' | '@' | '\'') {
            safe.push('\'');
        }
        safe.push(sign);
        let is_separator = matches!(sign, ',' | ';' | '|') || sign.is_control();
        may_begin_cell = is_separator || (may_begin_cell && (sign == '"' || sign.is_whitespace()));
    }
    safe
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_reference_becomes_a_formula_or_another_cell() {
        let mut out = Vec::new();
        let columns = [Column::Text("reference", 0), Column::Number("amount", 0)];
        let mut sheet = Sheet::begin(&mut out, true, columns).unwrap();
        for reference in ["=1+1", "'a", "a,\"b\""] {
            sheet.row([&reference, &-5]).unwrap();
        }
        sheet.end().unwrap();
        assert_eq!(out, b"reference,amount\n'=1+1,-5\n''a,-5\n\"a,\"\"b\"\"\",-5\n");
    }

    #[test]
    fn a_formula_is_defused_wherever_a_cell_could_begin() {
        assert_eq!(defuse(r#"x;=1; "+2|@3,-4"#), r#"x;'=1; "'+2|'@3,'-4"#);
        assert_eq!(defuse("T-1 = a + b; c"), "T-1 = a + b; c");
    }
}
