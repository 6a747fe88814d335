//! A venue's ids. Each is a number, and owns the nonces that [`Nonce::all_of`] gives it.

use tidewater_types::Nonce;
use tidewater_types::api::Delegation;

use crate::Error;

/// Reads an id: digits, which `_` may group, as in `270104_00017`. It may be a read key's
/// revoking id, which only a withdrawal takes.
pub fn parse_id(text: &str) -> Result<u64, Error> {
    let is_digits = |group: &str| !group.is_empty() && group.bytes().all(|it| it.is_ascii_digit());
    let number = text.replace('_', "").parse().ok().filter(|_| text.split('_').all(is_digits));
    let is_id = |id: &u64| Nonce::is_number(*id) || Delegation::REVOKING_IDS.contains(id);
    number.filter(is_id).ok_or_else(|| Error::BadId(text.into()))
}

pub(crate) fn check_id(id: u64) -> Result<(), Error> {
    if Nonce::is_number(id) { Ok(()) } else { Err(Error::BadId(id.to_string())) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_digits_and_anything_else_is_shown_a_good_one() {
        let good = [("0", 0), ("007", 7), ("270104_00017", 27_010_400_017)];
        for (text, id) in good.into_iter().chain([("17592186044415", (1 << 44) - 1)]) {
            assert_eq!(parse_id(text).unwrap(), id);
        }
        for text in ["", "rent", "-1", "+1", " 1", "1.0", "_1", "1_", "1__2", "٣", "17592186044416"]
        {
            let error = parse_id(text).unwrap_err();
            assert_eq!(error.code(), "bad_id");
            assert!(error.to_string().contains("270104_00017"), "{error}");
        }
    }
}
