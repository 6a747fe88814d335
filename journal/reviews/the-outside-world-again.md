# The outside world, again

The scripts of [two](findings/outside.md) [reviews](findings/user.md) of `a7e4c72` were run again, unchanged, once each, on loopback. So were that release's documents.

The table gives what was found. **Each late mend is now in the programs.** [Their patch](../set-aside/late-mends-to-the-clients.patch) also has a trial in the gateway, which is not.

| Case | Result |
| --- | --- |
| `cycle_files`, `dial_source`, `first_resolver_down`, `forward_proxy`, both of `narrow_path`, `nobody_reachable`, `postgres_goes_quiet`, `statements`, `strict_certificate` | Pass. |
| The user's seven scripts, `no_archive`, `out_guards` | Pass. |
| `python_after_stall` | Passes, 1.4 s after the stall. |
| `venue_uplink` at 10 Mbit/s | Passes with 100,000 and 300,000. The review's 500,000 was not run. |
| `idle_disk` | **Fails.** An idle validator of four writes 7.2 GB a day, down from 14. The script suggests 5. Only [the next core rests](../decisions/091-an-idle-chain-rests.md). |
| `eighteen_decimals`, `fs_group`, one of the eight `postgres_urls` | [Rightly refused](../decisions/120-ordinary-networks-and-keys-in-a-token.md#cases-that-stay-refused). |
| `reverse_proxy` | TCP passed through works. Ending TLS is rightly refused, since both ends are known by their keys. |
| `camt_parsers` | Not run. |
| Proxies with logins, `NO_PROXY`, dropped IPv6, names with only IPv6, several database hosts | Work. A silent database ends the call after 60 s. A silent proxy's error does not name the proxy. |
| A proxy that ends TLS with no HTTP/2 or TLS 1.3 | A bare alert. Late mend. |
| `gssencmode` in a connection string; stopped SQLite books for a user who may only read | Refused. Late mend. |
| Variants of cycles, orders, decrees, receipts, contributions, ledgers and genesis files | None is misread. |
| Accounts as spreadsheets save them | 11 ordinary forms are refused, most with one message. The late mend leaves 3, each with its cause. It also covers the example's CSV files, and a directory's line of spaces. |
| An empty config | **Taken for all defaults, under which an archive prunes.** The late mend refuses it. |
| `cosign settle FILE` of a paid trade, after another signer's key was replaced | `bad_draft`, which reads as never paid. Late mend. |
| An admitted venue's `statement`, `nonce` and `cosign review` | They need `--epochs`. Late mend. |
| The release's README and example venue, Python README, back office, trading and lab | Pass, with the package installed beforehand. |
| Its operations guide | `credential` and `trust_forgotten_peers` are gone, and the changelog's steps work. Its comparison of `verify --json` with `nonce --json` breaks on three new keys, which the changelog lacked. |
