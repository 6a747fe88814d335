//! A connection on which some of the books' tables have a prefix, since their names are taken.

use regex_lite::Regex;

use super::{Columns, Database, Value, Visit};
use crate::Error;

pub(crate) struct Renamed {
    database: Box<dyn Database>,
    /// Matches those tables' names, and the starts of their indexes' names.
    names: Regex,
}

impl Renamed {
    pub fn new(database: Box<dyn Database>, tables: &[&str]) -> Self {
        let names = Regex::new(&format!(r"\b({})(\b|_by_)", tables.join("|")));
        Self { database, names: names.expect("the names are plain words") }
    }

    pub fn prefixed(name: &str) -> String {
        format!("tidewater_{name}")
    }

    fn rename(&self, sql: &str) -> String {
        self.names.replace_all(sql, Self::prefixed("$0")).into()
    }
}

impl Database for Renamed {
    fn columns(&mut self, names: &[String]) -> Result<Columns, Error> {
        self.database.columns(&Vec::from_iter(names.iter().map(|name| self.rename(name))))
    }

    fn begin(&mut self) -> Result<(), Error> {
        self.database.begin()
    }

    fn begin_snapshot(&mut self) -> Result<(), Error> {
        self.database.begin_snapshot()
    }

    fn end_snapshot(&mut self) -> Result<(), Error> {
        self.database.end_snapshot()
    }

    fn texts_without_log(&mut self, sql: &str) -> Option<Vec<String>> {
        self.database.texts_without_log(&self.rename(sql))
    }

    fn escape(&mut self, json: &str) -> Result<Option<String>, Error> {
        self.database.escape(json)
    }

    fn require_unicode(&mut self) -> Result<(), Error> {
        self.database.require_unicode()
    }

    fn create_tables(&mut self, schema: &str) -> Result<(), Error> {
        self.database.create_tables(&self.rename(schema))
    }

    fn each(&mut self, sql: &str, parameters: &[Value], visit: Visit<'_>) -> Result<(), Error> {
        self.database.each(&self.rename(sql), parameters, visit)
    }

    fn append(&mut self, table: &str, width: usize, values: &[Value]) -> Result<(), Error> {
        self.database.append(&self.rename(table), width, values)
    }
}
