# The Kubernetes validator was never ready

**State:** mended
**Cost:** none

## How it showed

An independent test of the books and the files in `deploy/` made the manifest's probe as a kubelet would. A healthy validator answered 403 `tls_required`.

## The cause

The probe was plain HTTP, which only loopback may use, and CI probed from loopback.

## The fix

It has `scheme: HTTPS`.

## The test

`check/deploy` now makes each pod's own probe, from another address.
