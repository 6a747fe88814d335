//! Which of the package's exceptions each error becomes.

use std::fmt::Display;
use std::time::Duration;

use pyo3::prelude::*;
use tidewater_client::{Class, Error};

use crate::values::make;

/// An error that is not yet an exception, so that any thread may hold it.
pub enum Problem {
    Library(Error),
    /// Nothing moved for this long.
    OutOfPatience(Duration),
    Closed,
    Forked,
}

impl<E: Into<Error>> From<E> for Problem {
    fn from(error: E) -> Self {
        Self::Library(error.into())
    }
}

impl From<Problem> for PyErr {
    fn from(problem: Problem) -> Self {
        match problem {
            Problem::Library(error) => of_library(&error),
            Problem::OutOfPatience(patience) => exception(
                "UnansweredError",
                "unanswered",
                format_args!(
                    "no validator has given a true answer for {patience:?}. Whatever was sent may \
                     still commit, so repeat the call, under the same id"
                ),
            ),
            Problem::Closed => exception(
                "TidewaterError",
                "closed",
                "this client or venue has been closed. Whatever it had sent may still commit",
            ),
            Problem::Forked => exception(
                "TidewaterError",
                "other_process",
                "this client or venue was made before a fork, and is the parent's; make another",
            ),
        }
    }
}

fn of_library(error: &Error) -> PyErr {
    let class = match error {
        Error::Failed(..) | Error::BadCorrection { .. } => "FailedError",
        Error::Superseded(_) => "NonceTakenError",
        Error::Journal { .. } | Error::UnknownId(_) => "JournalError",
        Error::Expired(_) => "ExpiredError",
        Error::IdReused(_) => "IdReusedError",
        Error::IdInUse(_) | Error::RefusedInUse { .. } => "IdInUseError",
        Error::OnHold(_) => "OnHoldError",
        Error::BeforeRestart(_) => "BeforeRestartError",
        Error::RepeatNotAllowed(_) => "RepeatNotAllowedError",
        Error::UsedBefore(_) => "UsedBeforeError",
        Error::TooManyRuns(_) => "TooManyRunsError",
        Error::Forked(_) | Error::Refuted(_) | Error::RivalHandOvers(_) => "ForkedError",
        Error::TooLate { .. } => "TooLateError",
        Error::NotHeld | Error::PartlyPruned(_) => "NotHeldError",
        Error::NotCurrent { .. } => "NotCurrentError",
        Error::NotAdmitted(_) | Error::Unmigrated => "NotAdmittedError",
        Error::Unanswered { .. } | Error::NoQuorum(_) => "UnansweredError",
        Error::WrongKey(_) | Error::OtherIdentity => "WrongKeyError",
        Error::BadDraft(_) if error.code() == "id_in_use" => "DraftIdInUseError",
        Error::BadUrl(..)
        | Error::UnknownKey
        | Error::UnknownVenue(_)
        | Error::NotYet(_)
        | Error::BadId(_)
        | Error::BadIds(_)
        | Error::AboveCeiling { .. }
        | Error::TooLowToReopen { .. }
        | Error::NotedAsSent { .. }
        | Error::BadPages(_)
        | Error::Malformed(..)
        | Error::BadCycle(_)
        | Error::BadBatch(_)
        | Error::BadDraft(_) => "InvalidError",
        #[allow(unreachable_patterns, reason = "a new error still has its code and its words")]
        _ => "TidewaterError",
    };
    let raised = exception(class, error.code(), error);
    let describe = |py: Python<'_>| {
        if let Error::NotCurrent { height, .. } = error {
            raised.value(py).setattr("height", height.0)?;
        }
        raised.value(py).setattr("_class", error.class().name())
    };
    Python::attach(describe).err().unwrap_or(raised)
}

/// An `InvalidError`.
pub fn invalid(code: &str, message: impl Display) -> PyErr {
    exception("InvalidError", code, message)
}

/// `retry`, `final` or `person`.
#[pyfunction]
pub fn error_class(code: &str) -> &'static str {
    Class::of(code).name()
}

/// Only a Python thread may call this.
fn exception(class: &str, code: &str, message: impl Display) -> PyErr {
    Python::attach(|py| {
        make(py, class, (message.to_string(), code)).map_or_else(|error| error, PyErr::from_value)
    })
}
