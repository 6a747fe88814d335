# Quicker rounds for a backlog

[The patch](quicker-rounds-for-a-backlog.patch) lets a validator propose after a third of `min_round` while its parcels are over half full. It has a test, and its own page of options. It applies to `d42a1d65`.

Without it four validators cannot pass 1.8 million transactions a second on any processor. With it they [commit 1.7 to 2.1 million on two cores each, and keep up with three million on six](../measurements/what-one-machine-serves.md).

It was ready too late for the last review of the rules of a round. On an earlier base, 123 of the simulator's 124 tests passed with it, and the other had not finished. About half of the validator's scenes had run.
Two of those failed, in `images` and `slow_parcels`. Neither has a heavy parcel, but we did not run them without the patch.
