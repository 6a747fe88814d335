# PostgreSQL as it is run

**State:** in force
**Area:** clients
**Decision:** Connections hold no state between transactions, the lock is a lease on a second one, and one table covers every setting of `psql`.
**Cost:** Two connections for the indexer, no prepared statements, and a short check of certificate paths of our own.

## The problem
One session stayed in a transaction for ever, so that a pooler would not take it away. That [stopped autovacuum](../bugs/books/autovacuum-never-runs.md), [filled pools](../bugs/books/now-deadlocks-the-pool.md) and [outlived its machine](../bugs/books/lock-outlives-the-machine.md). Settings that we did not know were ignored.

## Options
Only those in bold were built.

| For the session | Verdict |
| --- | --- |
| Connect again every minute | A waiting second indexer would take the lock in the gap. |
| Stay in a transaction only behind a pooler | The driver cannot tell, and a wrong flag would leak the lock. |
| **No state, and a second connection for the lock** | One path for both. A second lock, held by each commit, makes a new indexer wait for a killed one's last. |

| For settings and TLS | Verdict |
| --- | --- |
| libpq, or OpenSSL | They are the reference. But the validator is the same program, and would link them too. Building would need more than Rust and a C compiler. |
| The driver's parser alone | It reads no variables, refuses most keywords of TLS, and hides whether a port was given. |
| **Split the string here, and let the driver read the values** | Two short functions, and a table. |
| rustls's verifier alone | It refuses PostgreSQL's recipes, and the lists that `openssl ca` writes by default. |
| **That first, and then `x509-parser`** | The second hearing needs a named authority, and refuses any restriction that it does not check. A test holds it against `psql`. |
