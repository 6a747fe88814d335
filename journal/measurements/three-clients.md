# The command, the gateway and Python

Four validators ran on loopback with 1,000,000 accounts, a few far busier than the rest. The program was optimised with assertions on, and the machine was shared, so these are rough.
The three took turns, and every outcome and count was checked. Each cell has the least, median and most seconds, of five runs, or three for a statement.
The script, `time_clients.py`, is one of [the late mends](../reviews/the-outside-world-again.md).

| | Command | Gateway | Python |
| --- | --- | --- | --- |
| Settle 10 | 0.20, 0.20, 0.21 | 0.20, 0.20, 0.20 | 0.20, 0.20, 0.20 |
| Settle 100,000 | 0.51, 0.55, 0.69 | 0.53, 0.55, 0.59 | 0.49, 0.53, 0.60 |
| Net 100,000 | 0.75, 0.82, 0.88 | 0.77, 0.83, 0.83 | 0.68, 0.69, 0.72 |
| Statement of 600 movements | 0.21, 0.22, 0.27 | 0.01, 0.02, 0.02 | 0.18, 0.18, 0.21 |
| Statement of 6,000,000 | 4.92, 4.95, 5.71 | 9.07, 9.33, 10.03 | 9.79, 9.85, 10.22 |

The aim was 1.5 times the command. Settling meets it. **The gateway's large statement misses it, at 1.9.** Python's is 2.0 with its objects, whose share was not measured.

With 3.1 million transactions, in one run each, `index` took 20 s, the busiest account's statement 3.8 s as CSV and 4.5 s as camt.053, `export-accounts` 2.0 s,
and `books verify`, `history export` and `audit` 1.2 to 1.5 s. With 310, none took over 0.25 s.

## Wrong guesses
- The first run had the command at 36 s, and both others well ahead. It had no key, and so had only a stranger's share of the API.
- The gateway asks for the log anew at each page. Keeping what it had read ahead gained nothing: 9.00, 9.21 and 9.46 s. The cause is not known.
