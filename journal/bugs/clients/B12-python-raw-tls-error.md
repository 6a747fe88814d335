# B12: One liar made Python's calls fail with a raw TLS error

**State:** mended
**Cost:** none

## How it showed
One validator of four answered `/health` well, and all else with a false TLS record. For 7 to 10 of 12 new clients, `settle` or a read ended with `ssl.SSLError`, and the liar kept its rank.

## The cause
The package took only `httpx.HTTPError` for a validator's fault, and the library beneath does not translate that error when it reads.

## The fix
Whatever is raised while a request is sent or its response is read is that validator's fault, and the client goes elsewhere.

## The test
`test_a_false_tls_record_is_the_validators_fault` in `sdk/python/tests/test_rude_liars.py`, with the record in place of the head, and of the body.
