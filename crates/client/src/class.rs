//! The three classes of error, by which a program decides what to do without knowing every code.
//!
//! Invariant: an error is final only if the request's own content, or an id that has ended, is its
//! whole cause. A clock, a lag, a decree or a file that someone may mend never makes one final.

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_types::BatchError;

use crate::{DraftError, Error};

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
    /// The usual one for a code. One that is not known to be either of the others needs a person.
    pub fn of(code: &str) -> Self {
        const RETRY: [&str; 7] = [
            "books_behind",
            "database_failed",
            "incomplete_body",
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
            "unknown_path",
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
        match self {
            Self::BadDraft(why) if why.may_pass() => Class::Person,
            Self::AboveCeiling { .. } | Self::CursorAhead(_) | Self::NotYet(_) => Class::Person,
            _ => Class::of(self.code()),
        }
    }
}

impl DraftError {
    /// Whether the same draft may be taken later: by another clock, journal or list of hand-overs.
    fn may_pass(&self) -> bool {
        match self {
            Self::BadBatch(why) => matches!(
                why,
                BatchError::WrongChain(_)
                    | BatchError::UnknownVenue(_)
                    | BatchError::BadSignature(_)
            ),
            Self::FalseAccount(_, why) | Self::FalseTime(why) => why.hand_over_code().is_some(),
            Self::FalseEpochs(_) | Self::TooLongByOwnClock { .. } => true,
            // The id has been signed for, so nothing may suggest that the trade is over.
            Self::AnotherBatch | Self::Renewal | Self::Ended(_) => true,
            Self::NotAsked(_)
            | Self::OtherId(_)
            | Self::TooLong { .. }
            | Self::Undated
            | Self::OtherSetbacks
            | Self::Protocol9
            | Self::BeforeHandOver
            | Self::Waits(_) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_types::{Epoch, ProofError, VenueId};

    use super::*;

    #[test]
    fn what_a_clock_a_decree_or_a_hand_over_can_mend_is_not_final() {
        let (life, longest) = (Duration::from_secs(99), Duration::from_secs(9));
        for error in [
            DraftError::TooLongByOwnClock { life, longest }.into(),
            DraftError::FalseTime(ProofError::UnknownEpoch(Epoch(1))).into(),
            DraftError::from(BatchError::UnknownVenue(VenueId(9))).into(),
            BatchError::UnknownVenue(VenueId(9)).into(),
            Error::AboveCeiling { id: 9, ceiling: 9 },
            Error::CursorAhead(Epoch(1)),
        ] {
            assert_eq!(error.class(), Class::Person, "{error}");
        }
        assert_eq!(Error::from(DraftError::TooLong { life, longest }).class(), Class::Final);
    }
}
