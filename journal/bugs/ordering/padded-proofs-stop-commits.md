# On the next core, padded proofs stopped commits under honest leaders

**State:** mended
**Cost:** none

## How it showed
[An independent attack](../../reviews/padding-the-next-cores-proofs.md) stopped heights for 51 s at 64 validators, with no lying leader.

## The cause
A proof's links are unsigned, so liars could fill a true proof to the format's limit. A decision on a lower anchor needs more links, and so was never made.

## The fix
A validator that holds a long proof makes its decision from the votes in its own graph. The same liars then end no term, and heights pause for 0.19 s at most, in two seeds.
A padded proof is still accepted, and adds about 50 kB to each record or message that has it. Nobody else has attacked this mend.

## The test
`padding::heights_go_on_though_liars_pad_their_proofs`, in the ordering crate.
