# Errors have three classes, and a client has one file

**State:** in force
**Area:** clients
**Decision:** Each error code is `retry`, `final` or `person`, by one table in the client, and one that is not listed needs a person. `TIDEWATER_CLIENT` names a file whose values are the defaults of five flags.
**Cost:** A new code must be listed to be retried. The file does nothing for the libraries, which take their paths as arguments.

## The problem
An independent test counted 26 error codes on a venue's first page, and found `--epochs` on 34 commands. A program had to know every code
to know whether to repeat.

## Classes
| Option | Why not |
| --- | --- |
| A class at each place that makes an error | There are hundreds, and one code would soon have two classes. |
| `final` means "not paid" | It cannot: a malformed repeat of a paid id is refused too. Such a refusal is `id_in_use`, which needs a person, or `retry` while the id cannot be looked up. |
| The class decides the gateway's status | A full journal's disk needs a person, and a balancer should still try the other gateway. So only two rules hold: `retry` is always 5xx, and `final` never. |
| **One table by code, with `person` as the default** | Chosen. A forgotten code then stops a program, where `retry` would loop for ever and `final` would drop a payment. |

`expired` and `not_held` look like `retry`, and are not: a co-signed trade stays expired until people renew it, and pruned history
comes back only with an archive.

## The file
A file that is found in the current folder would be less to type, but then any folder could choose the chain and the key of a payment.
One variable for each flag is five things to set. The values become clap's defaults, so `--help` shows them, and no command has code for this.
`council sign` and the operators' commands are left out, since their `--key` is another role's.
