# `sign` passed over a report that it could not open, or that was reformatted

**State:** mended
**Cost:** a directory that is given as `--reports` may hold no other file

## How it showed

An independent test of signing noted it by reading. On real processes, a holder's report that had been indented was left out in silence, and `sign` gave its receipt up.

## The cause

A file counted as a report only if its first 40 bytes could be read, and were as `report` writes them. A folder that looked intact then signed with no report at all.

## The fix

Every file in a named directory is loaded, and one that fails is an error with its name. Only the current directory, which holds other files too, is still searched by the first bytes.

## The test

`test_no_file_in_a_folder_of_reports_is_passed_over` in `check/migration/test_tools.py`.
