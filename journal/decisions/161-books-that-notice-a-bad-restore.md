# The books notice a bad restore

**State:** in force
**Area:** clients
**Decision:** Each commit notes each table's last key, and how far SQLite's main file had got. Opening checks both.
**Cost:** A dozen lookups for each commit and query. The indexer counts one period as it starts.

## The problem
[A restore could leave the new height with the old rows](../bugs/books/restore-beside-old-log.md), and every answer then added up.

## Options
| Option | Verdict |
| --- | --- |
| Only say how to restore | The obvious step would still lose payments. |
| Count or hash every row | Books are never pruned, so a start would take hours. |
| Note each table's last key | Kept. It catches a table that `pg_restore` has not filled. But a stale log that holds a later payment has the right last rows, and a hole before them. |
| Note how many commits the main file had | Kept. A file that is older than its log's start is not that log's. |
| Compare the schema's version with and without the log | Kept. A copy by `VACUUM INTO` can be new enough, and still have its rows on other pages. Its version is one higher. |
| Count the open period | Kept, for the indexer alone. It also checks books of version 2. |

The two checks of the file see nothing once another program has merged the stale log into it. The last keys, the count and SQLite's own errors then remain, and `books verify`.
