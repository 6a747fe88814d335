# Timers in one table

**State:** in force
**Area:** operations
**Decision:** Every timer is a key of one table in the config, under its field's name.
**Cost:** Most limits on the timers are advice, and are not enforced.

**The problem.** The timers were fitted to one map of the world, and an operator could set two of them. The rest were
fields of `Tuning` that the config did not reach, or constants of the validator, the transport, the API and the node.

**The options.** None changes a default, so there was nothing to measure.

| | For | Against |
| --- | --- | --- |
| A field of the config for each timer | Typed, and easy to find | Each timer is written four times, and a new one is forgotten |
| All of `Tuning` in the config | No list | Exposes the budgets on which the bounds on memory rest, and a `Duration` is written as seconds and nanoseconds |
| One factor for all timers | One number | Some follow the round trip, some the rate of loss, and some the length of a round |
| **Every `Duration` is a key, by its field's name** | A new field can be set at once | Renaming a field renames a setting |

We took the last. [`timers.rs`](../../crates/settings/src/timers.rs) finds the fields through `serde`. A test compares them and
their defaults with the table in [the operator's guide](../../docs/operators/running.md), so a new or renamed timer fails until the guide has it.

The seven timeouts of catching up became multiples of one, `history_within`. Only one relation between timers is refused at the start: a link's silence
must cover three keep-alives. The guide gives the others as advice, since breaking them costs only speed.

**What stays fixed.**
- The timers of retransmission and congestion control, which follow each link's measured round trip. Their floors, such as 10 ms for jitter, are constants.
- Times that another party relies on: how long an acknowledgement is held back, and the longest wait that a request may ask for.
- How far ahead a credential may be dated. Lowering that across a restart would let one be used twice.
- Timers of the disk, the CPU and a party's quota.

**Not tested:** a network that needs other timers. The guide's advice on when to change each is from reading the code.
