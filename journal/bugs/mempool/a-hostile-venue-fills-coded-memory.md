# With coded parcels, liars and a hostile venue take a validator past its bound on memory

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
`tidewater-lab measure flood+clog+pests --validators 13 --seconds 12 --rate 10000 --seeds 1..3 --preview core,parcels` held 91 and 92 MB [when coding was chosen](../../decisions/119-coded-parcels-go-near-first.md), and 90 and 81 MB later. The simulator allows 86. Every cycle was answered.

## The cause
By arithmetic, one venue may take 64 MiB of the queue, the pool and the served stripes together. No profile has confirmed that.

## The test
`next_liars::liars_and_a_hostile_venue_keep_coded_parcels_within_the_bound_on_memory`, in the simulator, is expected to fail.
