# A chain that was not migrated refused a good key as `credential_required`

**State:** mended
**Cost:** none

## How it showed

A review of hand-overs ran today's commands on a chain of the first release.

## The cause

That release looks for a credential in each request, and not in the TLS handshake.

## The fix

If a quorum on a chain of protocol 9 asks for a key that the client has proved, the error is `migration_needed`, and
says which program to use.

## The test

`test_todays_commands_say_that_a_chain_is_not_migrated_yet` in `check/migration`.
