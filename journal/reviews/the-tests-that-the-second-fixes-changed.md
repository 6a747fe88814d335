# The tests that the second fixes changed

An independent review of the changes from `1598577d` to `5f620d13`. It is by reading alone: nothing was built or run.

Since then a try of `a_venue_moves…` is void only after 5 ms, the 24 seeds are back, and seven of the shortfalls are among the known issues, with no tests.

## Tests that changed after 563ab5cf, and one before

| Commit | Test | As strict? If not, was the old one wrong? |
| --- | --- | --- |
| bf8cea79 | `a_venue_moves_to_the_quiet_thread…` gets 20 tries | **Weaker.** The old one was wrong: a busy venue rightly stays. But a try is void after 2 ms by the wall, and being busy takes 5 ms of CPU. A venue that never moves still fails. One that moves only sometimes can pass under load. |
| 86c37094 | `a_large_net_on_a_fast_link…` has other nets | Stricter. The old rule would have let the first scene's large net in. That net still gets no spare height. |
| 4db65755 | The random histories change epochs | Stricter. No epoch ends with a new version, though `d62e7193` compared that. |
| ef561c44 | `the_older_checkpoint_stays…` has 1 byte, not 600 KiB | Stricter about keeping two, and easier about pruning. That is fair: heights that fit need not go. |
| 1da24b86 | Six planted faults name another test | No test is weaker. Nobody knows why the simulator misses `no-read-validation`. |
| 548bb794 | `test_a_token_that_hangs…` gets 150 s, not 120 | Stricter. It now sleeps 31 s, and must then sign. |
| 168a5b69, 5c4b48c2 | The simulator ends fewer waits, and then none | Stricter. |
| d2da8879 | `a_run_whose_history_is_too_large…` | The same. |
| 6a7783d0 | Simulated liars draw no ticket over 16 rounds ahead | **Slightly weaker.** The old liars were not wrong. The 16 rounds count from the liar's own view, so an honest validator that is ahead can still read such a vertex. |
| 57335a57 | Two tests of memory | Stricter. They must now pass, with the same bounds. |
| f48daabf, 74bb0556 | Stray quotes, replaced keys and suspended keys | Stricter. Each has more cases. |
| 7ac312e9, aa6c66f7 | The tests' relay and network, and one planted fault | The same for the old tests. |
| Several | Five tests of journals and freed ids, and five other planted faults | More cases or demands. The faults are the same, or now bite. |

## Other verdicts of the earlier reviews

| Test | Verdict then | Put right? |
| --- | --- | --- |
| The random histories lost their epochs | Weaker, with no cause shown. | Yes. A history had run on past its epoch's end. |
| The simulator ended every quick restart's wait | Weaker. The old one was right. | Yes. The excuse is gone, and two seeds are expected failures. |
| `a_clock_that_a_majority_has_seen_to_be_fast…` | Deleted, but right. | Yes. It is back, as an expected failure. |
| `a_checkpoint_gives_no_nets_places…` | Deleted with its rule. | **No.** No test has a checkpoint in a full room. |
| `test_a_replaced_key_comes_back…` | It lost a right case: a middle chain with a council. | Yes. It has both. |
| `a_plain_hand_over…absent_validator…` | 8 aimed seeds replaced 24 right ones. | **No.** |
| The Go verifier | It takes the next epoch's signature on any header, not only a rebuilt one. | **No.** The format says the same. |
| `the_copy_of_a_damaged_journal…` | It avoided a damaged signing, and the head's first bytes. | Yes. The head is tried, and the signing is an expected failure. |
| `a_height_with_a_time_from_before_a_stall…` | The old one was wrong. The new name claimed too much. | Yes. It is renamed, and the next core has its row. |
| `test_no_liar_has_a_freed_id…` | It no longer pays with a new key and `epochs=`. | No. It only reads so. |
| The gateway's unknown parameters | Rightly reversed, but the changelog was stale. | Yes. |
| The simulator ignores lapsed parcels. The ledger's model renews no quota. | Gaps. | No. |
| `one_validators_word…` went. `one_lying_leader…`, `taken_for` and `every_given_up_id…` changed. | Fair. | Nothing to do. |

| Claim in the journal or manual | Verdict then | Put right? |
| --- | --- | --- |
| Carried-over ids are not known to be used | Wrong. | Yes. They are `not_held`. |
| Old books, freed ranges, revocations, removed keys, the failover's cost, the model's quota | Incomplete. | Yes, in the code or the words. |
| Old images must be able to fork | No excuse for images from a hand-over. | Yes. They wait. |
| Renumbered accounts and lost-side receipts have no fix | Too strong. | The words are. The fixes are not built. |
| Fast clocks, a lost council, split signers | Each missed a case. | Each page now has it. |
| Convicts beside a lost disk | Two remedies are untried. | No. |

## A draft that stays undecided in a stall

| Claim | Verdict |
| --- | --- |
| A draft that is open at its deadline must sometimes settle later | Sound. The rest cannot tell whether the cut-off validator gave a receipt. They must go on, and must keep it. |
| No rule can deny liars the choice | **Not shown.** The draft settles in both runs, so choosing between them decides nothing. |
| The missing step | Go from a run that must expire to one that must settle, changing one validator's view at a time. At some step the outcome turns. If that validator lies, it can show either view after the stall. So the claim seems true. |
| Its test | It shows the late settlement, but has no liar who chooses. |

## Shortfalls with no row in the known issues

| Promise | What the documents now admit | Page |
| --- | --- | --- |
| An honest validator's batch is ordered | At `n = 3f + 1` it is not, beside `f` liars and `f` validators over 10 s away. Nearer ones can hold the rounds for 21 s. | Protocol |
| Pledges and decrees lapse | With over `f` slow clocks or liars, a plain batch can find a lapsed one in force. Only the next core has a row. | Time |
| The time is right | After a false alarm, a peer's stamps reveal no pause for ten minutes. | Time |
| One header at each height | A lying report can have empty heights' numbers used twice. | Recovering |
| A validator signs one plan | After `--split`, one liar can show a rival hand-over and halt the chain. The row names only the seals. | Recovering |
| A repeat pays only what is missing | A plan retires at most 2^24 lost numbers, and numbers last for 700 plans. The row names only forks. | Recovering |
| The journal keeps a cut-off | Its copy lacks the cut-offs and unfinished ids after the flaw. The row names only receipts. | Settling |
| A venue can withdraw | A suspended one cannot, so what it signed is payable again on its return. The row names only read keys. | Settling |
| A new key works | A plan that repeats a suspension blocks it. | Recovering |
| Freed ids can be used | Only two freeings are sure to have proofs. Others need all the history, or `--trust-free-from`. | Settling |
| Any id below 2^44 will do | Some now revoke read keys. | API |
| A signature is bound to its epoch | A header may be signed in the next. | Formats |
| Clients go on without a quorum, with a mark | Some calls fail as `unanswered`, and an export as `unanchored`. | Settling, Starting |

| Weaker by choice, with no row | Page |
| --- | --- |
| A start waits ten minutes after any long outage, and for every signer after a hand-over. | Recovering |
| A suspended key's statements and books stop. A thief still reads the heights of its batches, older ones, and used nonces. Strangers see the API's description. | Council, Security |
| A repeat can be refused as `given_up`. | Settling |
| `signing_failed` can come with no second try. `books_ahead` has one more cause. Two routes ignore unknown parameters. | HSM, Books, Gateway |
