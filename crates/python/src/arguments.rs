//! Arguments from Python. One that is out of range is an `InvalidError`.

use std::any::type_name;
use std::time::Duration;

use bytes::Bytes;
use pyo3::prelude::*;
use tidewater_client::{Draft, parse_id};
use tidewater_types::{AccountId, Batch, Wire};

use crate::errors::{Problem, invalid};

/// Implements `FromPyObject` by a function of the object.
macro_rules! argument {
    ($name:ty, $extract:expr) => {
        impl<'py> FromPyObject<'_, 'py> for $name {
            type Error = PyErr;

            fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
                let extract: fn(&Bound<'py, PyAny>) -> PyResult<Self> = $extract;
                extract(&object)
            }
        }
    };
}

/// An unsigned integer.
#[derive(Clone, Copy)]
pub struct Number<T>(pub T);

argument!(Number<u16>, number);
argument!(Number<u32>, number);
argument!(Number<u64>, number);

fn number<T: TryFrom<u64>>(object: &Bound<'_, PyAny>) -> PyResult<Number<T>> {
    let fitting = object.extract::<u64>().ok().and_then(|wide| wide.try_into().ok());
    let refuse = || format!("{object:?} is not a whole number that fits a {}", type_name::<T>());
    fitting.map(Number).ok_or_else(|| invalid("bad_number", refuse()))
}

/// An id, as a number or as text.
pub struct Id(pub u64);

argument!(Id, |object| Ok(Id(parse_id(&object.str()?.to_string_lossy()).map_err(Problem::from)?)));

pub struct Seconds(pub Duration);

argument!(Seconds, |object| {
    let seconds = object.extract::<f64>().ok().filter(|seconds| *seconds >= 0.0);
    let refuse = || invalid("bad_number", format!("{object:?} is not a number of seconds"));
    // A longer time would overflow the clock.
    Ok(Seconds(Duration::from_secs_f64(seconds.ok_or_else(refuse)?.min(u32::MAX.into()))))
});

/// One of the package's values that has an `encoded`, or a `Draft`.
pub struct Decoded<T>(pub T);

argument!(Decoded<Batch>, |batch| {
    Ok(Decoded(Batch::parse(bytes_of(&batch.getattr("encoded")?)?).map_err(Problem::from)?))
});

argument!(Decoded<Draft>, |draft| {
    let Decoded(batch) = draft.getattr("batch")?.extract()?;
    let nonces: Option<Bound<'_, PyAny>> = draft.getattr("nonces")?.extract()?;
    let nonces = nonces.map(|read| decode(&read.getattr("encoded")?, "bad_draft")).transpose()?;
    let reads: Vec<(Number<u32>, Bound<'_, PyAny>)> = draft.getattr("reads")?.extract()?;
    let accounts = reads.iter().map(|(account, read)| Ok((AccountId(account.0), bytes_of(read)?)));
    let hand_overs: Vec<Bound<'_, PyAny>> = draft.getattr("hand_overs")?.extract()?;
    let hand_overs =
        hand_overs.iter().map(|one| decode(one, "bad_draft")).collect::<PyResult<_>>()?;
    Ok(Decoded(Draft { batch, nonces, accounts: accounts.collect::<PyResult<_>>()?, hand_overs }))
});

pub fn bytes_of(object: &Bound<'_, PyAny>) -> PyResult<Bytes> {
    Ok(object.extract::<std::borrow::Cow<'_, [u8]>>()?.into_owned().into())
}

/// Decodes `bytes`, or raises an `InvalidError` with this code.
pub fn decode<T: Wire>(encoded: &Bound<'_, PyAny>, code: &str) -> PyResult<T> {
    T::decode(&bytes_of(encoded)?).map_err(|why| invalid(code, why))
}

pub fn all_decoded<T>(values: Vec<Decoded<T>>) -> Vec<T> {
    values.into_iter().map(|Decoded(value)| value).collect()
}
