# Three slow cases, after the changes

## The question
Do the changes for [the national auction, a return and `spoil`](three-slow-cases-on-many-machines.md) meet their targets at full size, and does any other workload pay for them?
Each was measured alone on one machine or in the simulator, which have neither 150 validators' cores nor real paths. The cluster is the same as before.
