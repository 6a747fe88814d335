# A parcel that took over 4 s could be dropped as unasked

**State:** mended
**Cost:** none was seen

## How it showed
First [by reading](attacking-the-fetching.md#by-reading-only), and then in memory: a validator that was fetching two parcels dropped one that came 4.3 s after it had asked. A network that timed each answer so could stop execution. No such stop was run.

## The cause
Requests that were 4 s old were forgotten whenever any parcel was due to be asked for, but made again only when their own was. An answer that came in between was not awaited.

## The fix
A request for a parcel that is still wanted stands until that parcel is due. By then every holder is being asked, or soon will be, so it is made again in the same step.

## The test
`asking::a_parcel_is_taken_however_long_after_the_request_it_comes`, in `crates/validator/tests`, fails without the fix.
