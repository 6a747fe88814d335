# Old images that were shown the newest receipt halted as forked

**State:** mended
**Cost:** a start waits for a height that it was shown and that no disk in reach leads to, until its holder returns or a hand-over is made

## How it showed
The last independent check found it, with `check/rest.py images`. Two images and a validator that had been down were shown a receipt, as the manual says. They paid no rival, but halted as `forked`, and so did the one that held the receipt when it came back.

## The cause
Below a witness a validator signed no header, but still signed vertices, since after a power cut the way back can take new rounds. So the images equivocated, and ordered a second history up to that height.

## The fix
A start signs no vertex until it holds the witness's height, or the closing rule leads from its graph to that height's ordering state. After a power cut some honest peer holds a certificate for the anchor, so that wait ends. A later witness counts too while no rounds are made. While they are, it does not, or liars could always show one a little ahead.

The next core, a preview, has no closing rule, and still halts.

## The test
`old_images_that_are_shown_a_receipt_sign_nothing…`, in `crates/validator/tests/validator/witnesses.rs`. CI now runs `check/rest.py images` too. Without the fix that one fails only if the halt reaches the last validator before the check does. It also found that [an intact disk did not give the receipt's height](intact-disk-awaits-its-receipt.md).
