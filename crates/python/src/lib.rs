//! `tidewater._native`, the compiled half of the Python package in `sdk/python`.
//!
//! It holds no rule of its own: it converts values, and lets `asyncio` await the venue's library.
//! `_native.pyi` there gives its types, and `.ci/python` holds that file against this module.

mod arguments;
mod calls;
mod client;
mod errors;
mod files;
mod history;
mod offline;
mod sender;
mod transactions;
mod values;
mod venue;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::{
        calls::{Bell, Call},
        client::Client,
        errors::error_class,
        files::{Genesis, Key},
        history::History,
        offline::{
            batch_signatures, batch_transactions, check_batch, decode_batch, draft_accounts,
            encode_draft, nonces_of, parse_id, record_movements, sign_batch, unsigned,
            verify_draft, verify_receipt, verify_record, with_signature,
        },
        sender::Sender,
        transactions::Transactions,
        venue::Venue,
    };
}
