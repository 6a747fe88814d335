# The gateway's `/health` refused a probe that added a parameter

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes saw `GET /health?x=1` get 400.

## The cause

[Unknown parameters are refused](gateway-ignores-parameters.md), and that took in the routes that change nothing.

## The fix

`/health` and `/metrics` ignore parameters, as they did in the last release.

## The test

`test_every_route_refuses_a_parameter_that_it_lacks_and_signs_nothing` in `check/gateway`.
