# Knowing who calls

**State:** partly superseded by [102](102-mutual-tls.md)
**Area:** api
**Decision:** A caller shows a signed credential that is taken on one connection only, and a read key is a party of its own.
**Cost:** Validators must remember credentials, and depend on clocks.

## The problem
Every limit of the API was one pool for all comers, since a request carried no name. In the [internal review](../README.md#reviews) of
4b490fc, one stranger with eight unfinished requests took every venue's p99 to 16 s. Anyone could read every trade,
and the TLS proxy that we advised could not be used. Nothing can be shared fairly until callers can be told apart.

## A credential
| Option | Why not, or why |
| --- | --- |
| A client certificate | It says nothing on a test network without TLS, nor behind a proxy that ends TLS. Python's `ssl` takes a key only from a file. |
| A signature over the TLS exporter | The neatest binding, but Python and `curl` cannot reach the exporter. |
| A challenge, then a token | One or two more round trips, at the very moment when a venue dials a far validator to escape a liar. And a token can be stolen and used again. |
| A signed bearer token for one validator | No round trip, and useless to a liar. But whoever sees it can use it until it expires. |
| **The same, taken on one connection only** | As Kerberos's authenticator: no round trip, and no replay. Chosen. |

These were weighed and not built. The price is a memory of what has been taken, and a dependence on clocks.

- **The memory** is 1,024 credentials for each party, above a floor. A start sets the floor, so none is taken twice
  across a restart either.
- **The clocks** need not agree. A refusal gives the validator's time, and the libraries sign again with it. That is
  safe because a credential is good at that validator only.
- **Identity is the request's, not the connection's.** We first meant to let a connection keep the name that it had
  proved. A proxy that pools connections would then have lent a venue's name to strangers. Now each request carries
  the header, and only the check is saved.
- **A read key is a party apart from its venue**, so one that leaks cannot slow the venue's trades. It cannot be taken
  back, only left to expire. That would need state on the chain.

**A wrong guess.** A credential could at first be a second ahead, so a validator took none in the first second after
its start. The rehearsal in `docs/operations.md` got as far as `curl` within that second, and failed. It is 100 ms now.

### A credential that is too new
A review of 68054f5 found that a credential which was refused for being ahead of the validator's clock worked later, for
whoever had seen it. It is now remembered as spent (5412aab). Counting it among those taken would have been simpler, but it could
raise the party's floor into the future and lock the venue out, so these are kept apart, 1,024 for each party. **What is left:** that
memory is [lost with the disk](../bugs/api/S4-credential-from-the-future.md), and one past the 1,024th is not remembered. Either needs a venue whose clock is fast, and someone who reads its requests.
Without the memory, `a_credential_that_was_refused_as_too_new_is_not_taken_when_its_time_comes` fails (tried at decb7de).

### A browser
On a real chain the page's search asked for a key and had nowhere to put one, while its figures showed live volumes to
any stranger. The status, the metrics and the evidence now need what a read needs. That left the page with no way in.

| Option | Why not, or why |
| --- | --- |
| Paste a credential, and send it with every request | A credential belongs to one connection. Over HTTP/1.1 a browser opens several, and it closes any when it likes. |
| Give the page a read key, and sign in the browser | The script comes from a validator, which may lie and keep the key. It would also teach people to paste key files into pages, and the next one would be a venue's. |
| Only `operator_listen` | It stays, for the operator. It does nothing for a venue's staff, nor for a client generated from the OpenAPI file, which has a pool of connections and one fixed header. |
| **Exchange a credential for a bearer token that only reads** | Chosen. It is the option that we refused above, but a venue's trades never depend on it, and the libraries do not use it. |

These were weighed, and only the last was built. A token is a venue and an expiry under a MAC, so a validator keeps 32 bytes
however many there are, and checks one with one hash. A stolen token reads at one validator for at most 8 hours, and
spends the share of that venue's readers there.

## TLS from the genesis
Links between validators use raw public keys, which Python, `curl` and browsers do not take. A self-signed
certificate with the genesis key in an extension, as in libp2p, can be checked in Python only after the handshake,
which is too late for a library that sends at once. So the genesis key is a certificate authority, and signs a fresh
P-256 key at each start. Every TLS library can verify that unchanged, and a root's own signature is checked by none,
so a client makes the root from the genesis.

Browsers know no Ed25519, so one that does not offer it is shown a self-signed certificate. Chromium gave its usual
warning of an unknown authority, and showed the page when told to go on.

Our libraries ask for a fixed name, and so get the genesis certificate even where there is an ordinary one. An
operator who forgets to renew stops no trade. They also fall back on the system's authorities, for proxies. So whoever
can get a false certificate for a validator's host, and sit on the path, can read a venue's traffic. They can forge
nothing.

## The HTTP client
The client spoke to `h2` directly, with its own flow control. It now uses hyper's connection and rustls. We did not
take a pooling client such as reqwest: the ranking needs to know the moment that a connection breaks, a credential
belongs to one connection, and the lab puts its delays beneath TLS.

## What it costs
Our own figures: `standard` at 7 validators, with and without `--tls`, side by side among other such runs.

| | p50 / p99, ms | µs a transaction |
| --- | ---: | ---: |
| Plain | 593 / 760 | 1.82 |
| TLS | 594 / 759 | 1.86 |

That is one run each. TLS has not been run at 150.
