# A client holds a lease on the newest epoch

**State:** in force
**Area:** clients
**Decision:** A quorum's signatures on a random challenge confirm the newest epoch for ten seconds. Clients renew that in the background, and a hand-over that gives up waits it out. Archives give paths for ended epochs.
**Cost:** Each client makes one request to every validator every 5 s. `migrate sign` takes 11 s longer if it gives up. A client's first answer waits for a quorum.

## The problem
[A fresh header used to confirm its own epoch](105-a-hand-over-cannot-be-hidden.md) for ten seconds. That was patched three times: for a slow clock, for validators that restart, and for a client that starts in the outage.
Each patch guessed at a hand-over from the client's connections. And once validators can leave a running chain, one retired key and `f` liars can sign a header as fresh as they like.

## Options
Only the last was built. The figures are arithmetic, at 150 validators.

| Option | Why not, or why |
| --- | --- |
| Keep fresh headers, and watch for restarts | An online change restarts nobody. |
| A quorum confirms every call | It needs no clock at all. But each call costs 150 signatures and 101 checks, and a read waits for two thirds of the world. |
| A quorum confirms for ten minutes, as [the design](../designs/epochs.md) says | A gateway would give a given-up receipt for ten minutes, or keep the patches, or operators would wait ten minutes. |
| **A quorum confirms for ten seconds, and signers wait that out** | It is the textbook lease: whoever breaks it waits. |

Any quorum of confirmations has an honest signer of the hand-over. It confirmed before it stopped, and its signature left it over ten seconds later. So every lease has ended before a hand-over that gives up exists.
The lease runs from when the challenge was drawn, so a liar gains nothing by holding an answer back. It compares no two machines' clocks.

An online hand-over does not wait. It gives nothing up, so a lease that outlives it matters only if a leaver's key is stolen within those seconds. Nor does a client wait for the new committee: its lease already shows that the new epoch is younger than ten seconds.

A running venue's answer takes one more uncontended lock, and no round trip. A new client's canvass runs beside its first request.

## Without a quorum
A journal gives its receipts while the chain is down, and a venue can pay through one validator. Both must go on working, so a failed canvass lets answers through, marked `anchored: false`.

| It does so | Verdict |
| --- | --- |
| For ten seconds | This was the third bug: a gateway that started in the outage. |
| For one answer | A reader of the only archive would wait 5 s for each height. |
| **For as long again as the canvass took** | Stopped validators refuse at once, so the next call asks again. Silent ones take 5 s, and the background renewal hides that. |

## Paths
Walking down by `previous` takes 11,000 headers a second, so seven hours for an epoch of a year. That was bearable only while anchors followed disasters.

| An archive keeps | For a year, at nine heights a second | A path reads |
| --- | ---: | --- |
| Nothing | 0 | Every height |
| Each header's digest and every node | 18 GB | About 28 digests |
| **The root of each 256 heights** | 44 MB | That file, and 512 heights |

The answer has the whole page, so a reader of the log asks once in 256 heights. A path's shape is checked against its place. Otherwise a liar could offer inner nodes as leaves, and a true receipt would seem given up.

## What went wrong
Beside a silent liar, an archive's receipt waited 5 s for a canvass, while its read gave the archive 5 s and then said `not_held`. An existing test found it. Such a read now outwaits the canvass.

## What is left
- A path hashes the whole file of roots, a million nodes for a year. A cached upper level would end that.
- A receipt that was saved before a validator left verifies as not anchored, until it is saved again.

## A fault test that changed
`a_venue_that_has_just_confirmed_its_epoch_asks_again_when_the_validators_restart` handed over at once, which signers no longer do, and tested the deleted watch on connections.
`a_venue_gives_no_given_up_receipt_once_the_signers_have_waited` keeps its promise, for a client that sees no connection end. `crates/cli/tests/history.rs` holds the real command to its wait.
The stand-in of `check/attacks` that has no validator behind it now refuses a confirmation, where it crashed.
