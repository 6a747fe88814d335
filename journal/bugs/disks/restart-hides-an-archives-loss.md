# After a restart, an archive with lost heights passed `/health`

**State:** mended
**Cost:** One small file in the folder.

## How it showed

An independent test of the core restarted an archive that had found a bad sector, while the other archive was down. It then passed `/health`, so an operator might have emptied the other.

## The cause

Known damage was only in memory, and the scrubber went on from its bookmark, a whole pass away.

## The fix

The damaged heights are written down, and read again before the API opens.

## The test

`a_restart_hides_no_damage_that_was_found`.
