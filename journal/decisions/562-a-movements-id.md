# A movement's id

**State:** in force
**Area:** books
**Decision:** `movement_id` is the position, the account, and a count of that account's earlier movements in the transaction. Every `line` that has been given stays. From protocol 13, books count a private height's `line` for each keeper.
**Cost:** Two ids for one movement, of which the older is not to be compared across sources before protocol 13.

## The problem
Events, a venue's books and an auditor's [gave one movement different ids](../bugs/books/a-movement-had-three-ids.md), and users have stored all of them.

## Options
| Option | Why not |
| --- | --- |
| Count the keeper's lines at every height | A stored `0-1` would come to name another movement. |
| Give `line` new values that no old one has | No id would be reused, but a statement that is imported again would be booked twice. |
| Only a new field | Importers of camt.053 go by `NtryRef`, which would differ from events for ever. |
| Only the new count, from protocol 13 | Older heights would have no common id. |
| **Both of the last two** | Chosen. |

The new id needs no new column. One account's entries are adjacent in the books' key, and a page that begins within a transaction counts the earlier ones. Its letters keep a spreadsheet from reading it as a date, and keep it apart from camt.053's `position-line-1`.
