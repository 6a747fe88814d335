# Liars of the next core

An independent check of `crates/ordering`, by faulty validators that run in the product's own simulator and lab.
[The lab's page](../../docs/lab.md#liars-of-the-next-core) says what each does.

## First figures

Simulated cycle p99 in ms, from `tidewater-lab measure NAME --preview core --validators 16 --rate 2000 --seconds 12`, seed 0.

| `standard` | `crash` | `abstain` | `hide` | `lead-twins` | `lead-stall` | `lead-censor` | `lead-starve` |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 816 | 1,435 | 1,054 | 1,199 | 1,337 | 1,630 | 2,049 | 2,334 |
