# Liars that claimed every height stopped the heights for ever

**State:** mended
**Cost:** none

## How it showed
An attack on [the fix for catching up](../catching-up/B8-catching-up.md), which caused it. Five liars of 16 signed no header and claimed every height. For 20 s six honest validators got no parcel.
Then the network was whole again, and no further height was certified. At seven validators there was still none after five minutes.

## The cause
A validator is *behind* when `f + 1` peers claim to be over 16 heights ahead. It then takes heights, and since that fix it fetches no parcel. But a peer's signature on a header
counts as a claim, and shows only that the peer has *executed* that height. So the liars and one honest holder of a parcel, which had executed 18 heights, made all the rest behind.
Those asked for heights that nobody had certified, and never for the parcel with which they could have certified them.

Being behind also stops the asking for whole rounds, and the repeating of signatures and words.

## The fix
A validator keeps what each peer claims to have certified apart from what it has executed. In a stall it is behind only if it holds the next height, or `f + 1` peers claim to have certified that.

## The test
`boasting::heights_that_a_few_have_only_executed_do_not_keep_the_rest_from_fetching_parcels`, in `crates/validator/tests`, is the case above.
