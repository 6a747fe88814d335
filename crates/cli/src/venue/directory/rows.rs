//! Reads a directory's CSV, as spreadsheets save it and people edit it.
//!
//! Invariant: no line that could be a row is dropped in silence. A note may have several lines, so
//! two stray quotes, such as ditto marks, make valid CSV of which some rows lie inside a cell.

use std::io::{Cursor, SeekFrom};

use csv::{Position, StringRecord};
use tidewater_books::Names;

pub struct Row {
    pub account: String,
    pub names: Names,
}

pub enum Found<'a> {
    Row(Row),
    /// A line whose cells cannot be given to columns.
    Garbled {
        cells: Vec<&'a str>,
        why: &'static str,
    },
}

/// Where the columns that are read lie, among `count`.
struct Heading {
    delimiter: char,
    count: usize,
    account: usize,
    id: usize,
    asset: Option<usize>,
    owner: Option<usize>,
}

/// Tells `take` of each row and each garbled line, with its line's number.
pub fn read(bytes: &[u8], mut take: impl FnMut(usize, Found<'_>)) -> Result<(), String> {
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let delimiter = text.bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
    let mut reader = (csv::ReaderBuilder::new().delimiter(delimiter))
        .has_headers(false)
        .flexible(true)
        .from_reader(Cursor::new(&text));
    let (mut record, mut heading) = (StringRecord::new(), None);
    let (mut start, mut next_line) = (0, 1);
    while reader.read_record(&mut record).map_err(|why| why.to_string())? {
        let mut end = reader.position().byte() as usize;
        let written = text[start..end].trim_start_matches('\n');
        let line = next_line + (end - start - written.len());
        let lines = Vec::from_iter(written.trim_end().split('\n'));
        let is_closed = lines.len() == 1 || closes_its_quotes(written, delimiter.into());
        match &heading {
            _ if record.iter().all(|cell| cell.trim().is_empty()) => {}
            None => heading = Some(Heading::of(&record, delimiter.into(), &lines)?),
            Some(heading) if is_closed && record.len() == heading.count => {
                heading.take_record(&record, &lines, |nth, found| take(line + nth, found));
            }
            Some(heading) if lines.len() == 1 => {
                take(line, heading.garbled(lines[0], "has more or fewer cells than the first"));
            }
            Some(heading) => {
                take(line, heading.garbled(lines[0], "has a quote that takes in the next rows"));
                // Those rows are read after all.
                end = end - written.len() + lines[0].len() + 1;
                let mut position = Position::new();
                position.set_byte(end as u64);
                let resumed = reader.seek_raw(SeekFrom::Start(end as u64), position);
                resumed.map_err(|why| why.to_string())?;
            }
        }
        next_line += text[start..end].matches('\n').count();
        start = end;
    }
    heading.map(drop).ok_or_else(|| "it is empty".into())
}

impl Heading {
    fn of(record: &StringRecord, delimiter: char, lines: &[&str]) -> Result<Self, String> {
        if lines[0].contains('\0') {
            return Err("it is not UTF-8 text; save it as CSV in UTF-8".into());
        }
        let names = Vec::from_iter(record.iter().map(|cell| cell.trim().to_lowercase()));
        let [account, id, asset, owner] = ["account", "id", "asset", "owner"].map(|wanted| {
            match Vec::from_iter((0..names.len()).filter(|&at| names[at] == wanted))[..] {
                [] => Ok(None),
                [only] => Ok(Some(only)),
                _ => Err(format!("its first line has the column `{wanted}` twice")),
            }
        });
        let (Some(account), Some(id)) = (account?, id?) else {
            return Err("its first line must name the columns `account` and `id`".into());
        };
        let heading =
            Self { delimiter, count: names.len(), account, id, asset: asset?, owner: owner? };
        match lines.iter().any(|line| heading.could_be_a_row(line)) {
            true => Err("its first line has a quote that takes in the next rows".into()),
            false => Ok(heading),
        }
    }

    /// Takes a well-formed record, which was written on these `lines`.
    fn take_record(
        &self,
        record: &StringRecord,
        lines: &[&str],
        mut take: impl FnMut(usize, Found<'_>),
    ) {
        let cell = |at: usize| record[at].trim().to_owned();
        let optional = |at: Option<usize>| at.map(cell).filter(|it| !it.is_empty());
        let names =
            Names { id: cell(self.id), asset: optional(self.asset), owner: optional(self.owner) };
        let row = Found::Row(Row { account: cell(self.account), names });
        if lines.len() == 1 {
            return take(0, row);
        }
        // The line on which each column that is read begins.
        let line_of = |at| record.iter().take(at).map(|it| it.matches('\n').count()).sum::<usize>();
        let own = line_of(self.account);
        let read = [Some(self.id), self.asset, self.owner];
        let is_on_one_line = read.into_iter().flatten().all(|at| line_of(at) == own);
        let is_other_row = |&(nth, line): &(usize, &&str)| nth != own && self.could_be_a_row(line);
        // Otherwise one member's account may have been joined to another's id.
        let is_sound = is_on_one_line || !lines.iter().enumerate().any(|it| is_other_row(&it));
        for (nth, line) in lines.iter().enumerate().filter(|it| !is_sound || is_other_row(it)) {
            take(nth, self.garbled(line, "lies in quotes that join several rows"));
        }
        if is_sound {
            take(own, row);
        }
    }

    /// A line's cells, if its quotes are taken for stray ones.
    fn loose_cells<'a>(&self, line: &'a str) -> impl Iterator<Item = &'a str> + use<'a> {
        let is_around = |it: char| it == '"' || it.is_whitespace();
        line.split(self.delimiter).map(move |cell| cell.trim_matches(is_around))
    }

    /// A comma in another cell may have moved the account's number to a later one.
    fn could_be_a_row(&self, line: &str) -> bool {
        let mut from_account = self.loose_cells(line).skip(self.account);
        let is_number = |cell: &str| cell.parse::<u32>().is_ok();
        let has_account = match self.account {
            0 => from_account.next().is_some_and(is_number),
            _ => from_account.any(is_number),
        };
        has_account && self.loose_cells(line).nth(self.id).is_some()
    }

    fn garbled<'a>(&self, line: &'a str, why: &'static str) -> Found<'a> {
        // It may have been typed with another delimiter than the heading's.
        let pieces = line.split([',', ';', '\t']).flat_map(|piece| self.loose_cells(piece));
        Found::Garbled { cells: self.loose_cells(line).chain(pieces).collect(), why }
    }
}

/// Whether each quoted cell of several lines is closed where a cell can end. The `csv` crate reads
/// on regardless.
fn closes_its_quotes(mut rest: &str, delimiter: char) -> bool {
    loop {
        let mut has_lines = false;
        // A doubled quote closes the cell, and opens it again.
        while let Some(quoted) = rest.strip_prefix('"') {
            let Some((text, after)) = quoted.split_once('"') else { return false };
            (has_lines, rest) = (has_lines || text.contains('\n'), after);
        }
        let (loose, after) = rest.split_once([delimiter, '\n']).unwrap_or((rest, ""));
        if has_lines && !loose.trim().is_empty() {
            return false;
        }
        if after.is_empty() {
            return true;
        }
        rest = after;
    }
}
