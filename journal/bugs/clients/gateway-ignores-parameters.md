# The gateway ignored unknown parameters on some routes

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients sent `DELETE /cycles/15?dry_run=true`, which ended the id for good.

## The cause

Only a route that had parameters looked at the query.

## The fix

All the other routes are behind one layer that refuses any parameter.

## The test

`test_every_route_refuses_a_parameter_that_it_lacks_and_signs_nothing` in `check/gateway`, which takes the routes from the gateway's own description.
