# Two faults of a restart

**State:** in force
**Area:** disks
**Decision:** Reads open once the state reaches the height that a start must see, by either way, and pruning spares the last segment until the next is on disk.
**Cost:** The other options were weighed by reading only.

An [internal reading](../README.md#reviews) of 68054f5 found both, each with a test that showed it. This page was written after the fixes, when each was
taken out again at decb7de to see its test fail. The other options were weighed by reading, and none was built.

## A validator that served no reads, and said that it did
A read must never go backwards on one validator, even across a restart on an old disk. So a validator that starts serves none until it
has reached a height that orders a vertex which it signed since the start. That height cannot have been decided earlier.

**The fault.** Reads opened when the validator *executed that height from its own graph*, and `/health` passed when it had *ordered* it.
A validator that is short of parcels or of CPU orders the height, and then takes it from a peer before it can execute it. So it
served no reads for as long as that lasted, while a load balancer kept sending it venues. It is the likely cause of
[promise 18 being broken at 150](../reviews/earlier-checks.md), where it has not been checked again.

| Option | |
| --- | --- |
| Only make `/health` tell the truth | The validator would still serve nothing, just when the chain is busiest. |
| Open reads at any height that is taken from a peer | A liar could offer an old height, and reads would go backwards. |
| **Remember the height, and open reads when the state reaches it by either way** | The argument is about the height, and not about who executed it. One flag now decides both reads and `/health` (56ff682). |

`a_validator_that_keeps_taking_its_heights_from_peers_serves_reads` keeps every parcel from one validator of seven. If a fetched height
does not open reads, it fails with "its status, and so /health, is false".

## A full disk that a lower retention did not free
`docs/operations.md` said that lowering `retention_mb` frees a full disk at the next start. But a start first rebuilt the last segment's
index and began a new segment, and pruned only then, so it failed on the first write.

**The order had a reason.** The new segment repeats the validator's last own vertex. If the old segments went first, and the power failed,
the validator would have forgotten what it signed.

| Option | |
| --- | --- |
| Tell the operator to delete segments by hand | One wrong file and the validator has forgotten what it signed, or has a gap in its log. |
| Keep a file of ballast to delete | It needs a size, and a start that fails twice has spent it. |
| **Prune first, but spare the last segment until the next is on disk** | Only that segment is asked what was signed. Rebuilt indexes wait in memory meanwhile, eight at most (a141bbc). |

`a_lower_retention_makes_room_on_a_disk_that_is_full` starts with 64 KiB free, and with less and less down to none. Without the early
pruning it fails at 8 KiB. `a_crash_while_a_start_prunes_does_not_lose_the_last_own_vertex` holds the other side.

The same commit took [maintenance off the log's thread](067-maintenance-off-the-log.md).

```sh
cargo test -p tidewater-validator --test validator keeps_taking_its_heights
cargo test -p tidewater-store --test store lower_retention
```
