# A newcomer follows the manual

An independent test, new to Tidewater, followed the rewritten manual from a fresh clone of `97946d87` on 10 January 2027.
Chains ran on loopback. The first outage used the program of `0df050ca` while the clone compiled, and it was repeated with the mended one.

**Nothing was lost or paid twice, and the README's payment worked as written.** The worst stumbles were in an outage.

## What it stumbled on, worst first

| | Finding | State |
| --- | --- | --- |
| 1 | In [a restart](../../docs/operators/restarting.md), `migrate report --attempt` told all four operators to "let the chain run for ten seconds". That chain cannot run, and a validator that starts spoils the attempt. | It says to stay stopped, and whom to send the report to. |
| 2 | The restart's first step linked to `history export --until now`, which never ends on a stalled chain. Stopped after 15 s, it had saved nothing. With a height it took 0.3 s. | The step says to give a height. The command is unchanged. |
| 3 | [A stalled chain](../../docs/operators/recovering.md#a-stalled-chain) began with `/v1/status`. On a private chain, the default, a read key gets `not_permitted`, and `setup` sets no `operator_listen`. The config's comment said that a venue's readers may see it. | The page begins with what every operator has, and says how to reach the rest. The comment is corrected. |
| 4 | Four messages sent the operator to `recovering.md` for `--give-up`, whose steps have moved. | They name `restarting.md`. |
| 5 | After a restart that worked, `status` with the old read key said "0 of 4 call themselves healthy". Each row did give the reason. | Step 10 warns of it. |
| 6 | [Troubleshooting](../../docs/operators/troubleshooting.md) began with an unexplained `reader.key`, and did not say where `/health` is. The restart's steps did not explain `C`, `K` or `DIRECTORY`. | Added. |
| 7 | Without `--genesis`, a command said only that `genesis.toml` does not exist. | It names the flag. |
| 8 | The README did not say where `build_release.sh` writes, or why the receipt is named `0-1048576.json`. | Added. |
| 9 | On a private chain, `verify` shows "-1 of its asset's smallest unit" where `account` shows dollars, and `council show` refuses a councillor's key. | Unchanged. |

Findings 1 and 7 were the change that [CONTRIBUTING](../../CONTRIBUTING.md) asks for. Their two tests, at the end of
`crates/cli/tests/cli/ceremony.rs`, failed in the clone and pass now. The page did not say where a command's output is tested, and now does.

## The README

The machine had 32 cores and a load of 110 to 210, so only CPU time means anything. Builds had 8 jobs, and were not incremental.

| Command | CPU | Disk | Result |
| --- | ---: | ---: | --- |
| `cargo run --release -- demo` | 20 min | 0.7 GB | 34,016 trades in 20 cycles, with a median wait of 362 ms |
| `cargo test --workspace` | 27 min | 1.6 GB | 1,043 passed, none failed, and 44 were ignored |
| `cargo install` | 22 min | | It installed the program. |
| `scripts/build_release.sh`, after the demo | 14 min, and 11 for the wheel | | A program of 30 MB, and a wheel of 6.5 MB |

On four cores that is at least 5 and 7 minutes for the first two, where the README allows 6 and 10.
`cargo install` compiles everything again, and `build_release.sh` compiles the workspace's crates again after the demo.

The script's first run failed, because this test was building the same wheel in the same folder to save time. Alone, it passed.

With the clone moved away, the installed program ran the README's block in an empty folder, and the wheel ran the first example
of [its page](../../sdk/python/README.md). That page's example venue needs the clone, and was not run.

The payment's block was run twice in one folder, and the second run paid nothing more. Another cycle under its id got `id_reused`.

## The design, from the documents alone

[The protocol's page](../../docs/design/protocol.md) was read before any source, and this account was written after both.

- **A batch commits** thus. A carrier broadcasts it in a parcel, and validators acknowledge the parcel in their vertices. A leader's vertex commits once a quorum, two rounds on, each cites a quorum of its votes. Its history decides which parcels make the height. All execute that, and `f + 1` signatures on the header make the receipt.
- **An id is paid once** because it fixes its transactions' nonces, and the ledger drops any batch with a used nonce. The first batch binds the id to the cycle's digest, so two cycles cannot mix.

`commit/decide.rs`, `use_nonces` in the ledger's `block.rs`, `take_nonces`, and the headings of `readiness.rs` and `certifier.rs` agree.
The code adds two details that the page's first sections leave for later: a vertex that refuses a leader is no vote, and a batch
may be dropped for reasons other than its nonces. The binding is stored only while an id is partly used.

## The outage

On the rehearsal's chain of four, one validator lost its disk, and was healthy within seconds of its start. Then two were killed
and lost theirs, and a payment was sent into the stall. Troubleshooting led to the right page both times.

The restart's steps were then taken in order, with no decree to pass again. Three wrong turns were refused with the next step in the message:
drafting without `--give-up`, signing before the council's call, and applying without its signature. Afterwards the earlier receipts
verified, a repeat paid nothing more, and the stalled payment was `before_restart` and could be withdrawn. The balance was right.

Not tried: a fork, several councillors, and operators on separate machines.
