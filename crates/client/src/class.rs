//! The three classes of error, by which a program decides what to do without knowing every code.

use schemars::JsonSchema;
use serde::Serialize;

use crate::Error;

/// What to do about an error. No class says that an id is unpaid: an earlier try may have paid it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(rename = "ErrorClass")]
pub enum Class {
    /// It may pass by itself. Repeat the same request, under the same id.
    Retry,
    /// This request will never succeed as it is.
    Final,
    /// Someone must look, and mend or decide something. A repeat is safe, and is unlikely to help.
    Person,
}

impl Class {
    /// That of any error's code. One that is not known to be either of the others needs a person.
    pub fn of(code: &str) -> Self {
        const RETRY: [&str; 6] = [
            "books_behind",
            "database_failed",
            "journal_busy",
            "not_current",
            "signing_failed",
            "unanswered",
        ];
        const FINAL: &[&str] = &[
            "already_committed",
            "bad_cursor",
            "bad_cycle",
            "bad_draft",
            "bad_evidence",
            "bad_id",
            "bad_receipt",
            "bad_request",
            "bad_span",
            "empty_cycle",
            "false_receipt",
            "malformed_batch",
            "malformed_transaction",
            "method_not_allowed",
            "oversized_batch",
            "read_only",
            "superseded",
            "too_large",
            "too_late",
            "unfit_for_camt",
            "unknown_account",
            "unknown_asset",
            "unknown_name",
            "unknown_path",
            "unknown_venue",
            "unsupported_media_type",
            "web_page",
        ];
        match code {
            _ if RETRY.contains(&code) => Self::Retry,
            _ if FINAL.contains(&code) => Self::Final,
            _ => Self::Person,
        }
    }

    /// `retry`, `final` or `person`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Retry => "retry",
            Self::Final => "final",
            Self::Person => "person",
        }
    }
}

impl Error {
    /// What to do about it.
    pub fn class(&self) -> Class {
        Class::of(self.code())
    }
}
