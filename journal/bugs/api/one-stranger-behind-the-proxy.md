# Behind the documented proxy, one stranger kept venues out

**State:** mended
**Cost:** an operator with a proxy changes one line of each config; one more dependency

## How it showed

An independent test of the guards put haproxy in front of each validator, and redialled 300 connections from one address. Six payments of nine went unanswered.

## The cause

Until its handshake ends a caller is known only by its address, and behind a proxy all have the same. So the stranger's dials evicted venues' handshakes.

## The fix

A validator takes the PROXY protocol from the addresses in `api_proxies`, and the manual's proxy sends it. It cannot be a default: behind a proxy that sends no header, a caller could then name any address.

## The test

`each_caller_behind_a_proxy_has_its_own_limits_and_nobody_else_can_name_an_address` in `crates/api`.
