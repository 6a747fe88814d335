# Following hand-overs

## The problem
With [a council](a-council.md), validators and keys change while venues run. A client must follow with no restart. The hard part is that a header needs only `f + 1`
signatures, so once one validator has left, its key and the `f` liars that we always allow can sign anything of the old epoch. The rules as they are.

## Knowing that an epoch still runs
The design asked for a quorum's word on the latest hand-over within ten minutes of beginning an id, and for no round trip on each cycle.

| Option | Cost | |
| --- | --- | --- |
| Take a recent certified timestamp as proof | Nothing | Unsafe: retired keys choose the timestamp too. |
| Ask a quorum before each id | The round trip to the 101st nearest of 150, on each cycle | |
| A timer that asks every few minutes | 150 requests each time, and another task that can be late | |
| **Count the health checks** | One number in an answer that is sent anyway | Chosen. A client checks ten validators a second, so it hears a quorum of 150 about every 15 s. |

A client that has heard no quorum, such as a command that has just started, asks everyone once. The age of what it heard is the greater of two clocks', since the monotonic one stops while a laptop sleeps.
It is never kept in a file, where a restored copy would bring it back. All else that a client has concluded, such as its highest height and time, is dropped at a hand-over, so a forged height leaves no floor behind.

## Believing an old height
| Option | Why not |
| --- | --- |
| `f + 1` sitting validators vouch for it | Most have pruned it, and it is 50 requests for each page. |
| Read the log up to the hand-over first, and then again | It fetches the whole log twice, or holds an epoch of it. |
| **Walk back from the hand-over along bare headers** | Chosen. A header is about 220 bytes, and the client keeps one digest in 256. |

So `/v1/ancestors` was added to the design. A reader that then goes forwards fetches each header once more, which makes 440 bytes a height.
The design refused every answer from before an id's epoch. That would hang a venue whose nonce was really taken then, by a forgotten journal. Such an answer is believed if it chains.

## A new key, and a thief
A batch's digest covers no signature, so the same batch is signed again, and the journal needs no new event for it. Labels were the difficulty, since they are encrypted under the key.

| Option | Why not |
| --- | --- |
| A label key of its own, which outlives the signing key | It is a second secret to keep, and a thief takes both. |
| Put the old label key on the chain, under the new | It needs the old key at the one time when it may be lost. |
| **Keep the old key, and give it to a recovery** | Chosen. |

That is enough for a planned change. But a thief has the old key too, so it can write a label that says next week's wages are paid, and take the highest nonce so that the journal has none left.
So a recovery takes a height from which the old key's batches are disowned, unless the journal has them, and goes on in the first gap of 2^50 nonces. A thief's 4,096 runs always leave one.

## What we got wrong
| Found by | What happened | Now |
| --- | --- | --- |
| The first test of a new key, which hung | A venue whose key is replaced has its credential refused, even for `/health`. So it never learnt why, and tried for ever. | A refusal makes it ask for the hand-overs, which need no credential. |
| `test_retired_keys.py` | On a stalled chain `account` gives the last height on offer, with a warning. A venue that reached only the gang was given a forged balance that way. | It fails with `epoch_unconfirmed`, unless it has `--trust`. |
| An older attack, once the draft's bytes had moved | One proof holds for sixteen accounts, so a draft with a damaged account number was reviewed, as one that proves less. | `review` refuses a proof of an account that the batch does not name. |
| Reading Rust beside Python | Python read the council's state at an epoch's last header as it stood, with that decree still pending. | It applies the decree, as Rust does. |

## How it is tested
```sh
cargo test -p tidewater-cli --test epochs                               # every validator replaced under a running venue; new keys; books and audits
pytest sdk/python/tests/test_epochs.py                                  # the same in Python
.ci/attacks target/debug test_retired_keys.py test_stolen_key.py        # against the command and the package
go test -C check ./judge                                                # retired keys against the Go check
.ci/differential 0 9
go run -C check . run -dir /tmp/epochs -schedule epochs -validators 7 -venues 3 -accounts 20000 -rate 600
```

Two of the attacks show what remains, by succeeding. They also show that the forgeries in the others are well made.

| At `332792b` | |
| --- | --- |
| 100,000 random hostile cases, of which 4 kinds in 15 are decrees, hand-overs or what follows one | Rust, Python and Go read all alike. |
| The Go check's `epochs`, at 7 validators | 8 changes of epoch, four of them while `f` validators were faulty, and no promise broken. |
| Confirmation taken out, by hand | A venue that reached only the gang was fooled, through the command and through the package. |
| The walk back taken out | Both believed a forged receipt, and failed on a forged log. |
| The floor under reads taken out | No attack noticed at first, since `account` reads the present anyway. Now one reads any height, through the package. Rust has only an assertion on its floor. |

## What is left
- A thief that fills a venue's runs of nonces has spoilt that venue's number for good. The cure would be an order that forgets them, and so a rule of the ledger.
- A validator's word on its latest epoch is not signed, and rests on TLS.
- `verify` is offline, so it warns of an ended epoch and cannot settle the question. The libraries' `ancestor` can.
- The costs above are from the encodings and the timers. We have not timed a client across a hand-over at 150 validators.
