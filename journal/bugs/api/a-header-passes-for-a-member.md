# On a private test chain, a header passed for an auditor's key

**State:** mended
**Cost:** clients of a private test chain make one more round trip, and then use TLS as on a real chain

## How it showed
An independent test of the ledger and of access sent `Tidewater-Share: auditor` to `tidewater localnet --private`, with no key, and got the whole log. Real chains ignore that header.

## The cause
The header was meant to name only a share of the limits, where strangers may do all that members may. That stopped being so when test chains could be private, and `sight` went by the party alone.

## The fix
A member that is only named is marked as unproved. Once the chain is private it sees what a stranger sees, and every route that would show a member more answers `credential_required`. Clients of every release turn to mutual TLS on that answer. It is decided for each request, since a decree can make the chain private under an open connection.

## The test
`a_caller_that_only_names_a_member_is_asked_for_its_key`, in `crates/cli/tests/cli/venue/privacy.rs`.
