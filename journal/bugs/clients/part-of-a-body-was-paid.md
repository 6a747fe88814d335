# The gateway paid part of a body as the whole cycle

**State:** mended
**Cost:** a closing connection may linger

## How it showed

An independent test resumed an upload with `curl -C`. Three of five lines were paid, with 200. And a client that was still sending saw a broken pipe in place of a refusal.

## The cause

`Content-Range` was ignored, like every header but the token. A socket that is closed with bytes unread sends a reset.

## The fix

The gateway, the proxy and validators refuse one list of headers. They discard what a client still sends before they close.

## The test

`test_a_header_that_changes_the_meaning_pays_nothing` and `test_a_refusal_reaches_a_client_that_is_still_sending`, in `check/gateway/test_refusals.py`.
