//! How a command ends: with a report for people or for programs, or with a coded failure.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::Serialize;
use tidewater_client::Class;
use tidewater_node::{FileError, last_line, printable};
use tidewater_store::StoreError;
use tidewater_types::SigningError;

/// The choice between text and JSON.
#[derive(Clone, Copy, clap::Args)]
pub struct Format {
    /// Print one JSON object: the result. If the command fails it has "error": {"code", "class",
    /// "message"}. A streamed answer that fails midway is left unclosed, and ends with that error.
    #[arg(long)]
    pub json: bool,
}

/// Why a command could not do its job.
#[derive(Clone, Debug, Serialize)]
#[serde(into = "Reason")]
pub struct Failure {
    pub code: &'static str,
    pub message: String,
    /// Its class, if that is not the usual one for its code.
    pub class: Option<Class>,
}

/// Why a request failed.
#[derive(Serialize, JsonSchema)]
struct Reason {
    /// A name that will not change.
    code: &'static str,
    class: Class,
    /// What happened, and what to do about it.
    message: String,
}

/// Under its own name it would take the place of the ledger's `Failure` in generated clients.
impl JsonSchema for Failure {
    fn schema_name() -> Cow<'static, str> {
        Reason::schema_name()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        Reason::json_schema(generator)
    }
}

impl From<Failure> for Reason {
    fn from(failure: Failure) -> Self {
        Self { code: failure.code, class: failure.class(), message: failure.message }
    }
}

impl Failure {
    pub fn new(code: &'static str, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), class: None }
    }

    /// The same failure, for a cause that may go though the request stays as it is.
    pub fn not_final(self) -> Self {
        let class = (self.class() == Class::Final).then_some(Class::Person).or(self.class);
        Self { class, ..self }
    }

    pub fn class(&self) -> Class {
        self.class.unwrap_or_else(|| Class::of(self.code))
    }
}

impl From<FileError> for Failure {
    fn from(error: FileError) -> Self {
        Self::new(error.code(), error)
    }
}

impl From<SigningError> for Failure {
    fn from(error: SigningError) -> Self {
        Self::new(SigningError::CODE, error)
    }
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Self::new(error.code(), error)
    }
}

/// A report of a job that was not done, as JSON shows it.
#[derive(Serialize)]
struct Shortfall<'a, R> {
    error: &'a Failure,
    #[serde(flatten)]
    report: &'a R,
}

impl Format {
    /// Prints the report or the failure. In text, only a report goes to standard output.
    pub fn finish(self, ending: Result<impl Serialize + Display, Failure>) -> ExitCode {
        self.finish_unless(ending, |_| None)
    }

    /// The same, for a report that may itself be bad news, which `shortfall` then names.
    ///
    /// A pipe hides the exit status, so JSON has an `error` just when the command fails.
    pub fn finish_unless<R: Serialize + Display>(
        self,
        ending: Result<R, Failure>,
        shortfall: impl FnOnce(&R) -> Option<Failure>,
    ) -> ExitCode {
        let mut out = io::stdout();
        let shortfall = ending.as_ref().ok().and_then(shortfall);
        let printed = match (&ending, self.json) {
            (Ok(report), false) => writeln!(out, "{report}"),
            (Ok(report), true) => match &shortfall {
                Some(error) => writeln!(out, "{}", json(&Shortfall { error, report })),
                None => writeln!(out, "{}", json(report)),
            },
            (Err(Failure { code, message, .. }), false) => {
                let lines = Vec::from_iter(message.split('\n').map(printable));
                io::stderr().write_all(last_line(code, &lines.join("\n")).as_bytes())
            }
            (Err(failure), true) => writeln!(out, r#"{{"error":{}}}"#, json(failure)),
        };
        let has_succeeded = ending.is_ok() && shortfall.is_none() && printed.is_ok();
        if has_succeeded { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("reports hold only text, numbers and lists")
}
