# E2: The operator's port answered any `Host`

**State:** mended
**Cost:** `operator_listen` can no longer be called by a public DNS name

## How it showed
A request with `Host: evil.example` got 200 at `operator_listen`, where no key is needed. The guide has the operator open that address in a browser, so a web page could have read every trade by DNS rebinding.
That was not tried in a browser.

## The cause
Nothing looked at the name by which the port was called.

## The fix
It answers only to what nobody can register in the public DNS: an IP address, a name with no dot, or one under `.internal`, `.local` or `.localhost`. Any other gets `not_permitted`, with that advice.

## The test
`the_operators_address_refuses_a_name_that_a_web_page_could_have_pointed_at_it`, in `crates/node/tests/api/access.rs`.
