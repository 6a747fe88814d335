# Callers are known by mutual TLS

**State:** in force
**Area:** api
**Decision:** A caller proves its key with a TLS client certificate, which for a read key carries the delegation. Browsers use a local proxy.
**Cost:** Scripts that used `tidewater credential` or a token must change. A client that is given its key after it has connected dials again.

## The problem
[A credential](059-knowing-who-calls.md) was made fresh by a time alone, so a validator had to remember each one. [S4](../bugs/api/S4-credential-from-the-future.md) lists five ways in which a copy still worked, three of them with a test that was expected to fail.
Remembering took a floor, a file, and rules for clocks that are fast or set back. Those had [bugs](../bugs/time/B13-clock-at-start.md) [of](../bugs/api/a-fast-clocks-floor-outlasts-a-restart.md) [their](../bugs/api/a-wait-for-a-lock-revives-a-credential.md) own.

A handshake's signature covers the server's fresh key share and its certificate. So it cannot be replayed, and a lying validator cannot pass it on.

## The choices
We weighed these on paper, and built those in bold.

| The certificate | Why not, or why |
| --- | --- |
| A raw public key, as between validators | Python's `ssl` cannot show one, and it has no room for a delegation. |
| A chain, in which the venue's key issues the read key's certificate | Every read key of `a7e4c72` would need its venue's signature again. |
| **Any certificate for the key, with the old delegation as a URI** | Old read keys work. `rustls-webpki` reads URIs already, so we parse no X.509. |

| A test chain with `http` URLs | Why not, or why |
| --- | --- |
| Everyone is a stranger | Sixty venues at one address would share 2 MiB of work a second, where each has 32. The lab would measure that limit. |
| A client with a key always speaks TLS | It is the simplest rule. But every test that puts a lying proxy before a validator, in any language, would need that validator's key. |
| A header names the caller, on any test chain | An operator who closed a test chain to strangers would have closed nothing. |
| **That header picks only a share, and only where strangers may do everything** | It opens nothing. A closed validator says `credential_required`, and the client goes on by TLS on the same port. On an open test chain, anyone can use up a venue's share of the API. They could already spend its rate limit, with copies of its batches. |

| Guarding the proxy | Why not, or why |
| --- | --- |
| Loopback, and a check of `Host` | It stops web pages, but not the machine's other users. |
| A cookie | A browser sends it to every port of 127.0.0.1. |
| **A secret at the start of every path** | It stops both, and any client takes a base URL. The page's links were relative already. |

The proxy gives a validator's script an origin on 127.0.0.1, where it could read other local programs' cookies. So the page runs in a sandbox, and only two headers cross.

An unknown key finishes the handshake, and is refused in HTTP. In TLS 1.3 a client sees an alert only at its next read, and would take it for a validator that is down.

## What went with it
A connection now has one caller. So the rule that a venue pays for strangers' requests on its connection is gone, and so is the budget for checking credentials.

## What it costs
These are rough: one validator on loopback, a development build, Python's `http.client`, and a machine with three times more work than cores.

| | No certificate | A venue's | A read key's |
| --- | ---: | ---: | ---: |
| The API's CPU for a connection and one request, in three runs of 200 | 1.1 to 1.6 ms | 1.2 to 1.7 ms | 1.4 to 1.7 ms |

| Median | Directly | Through the proxy |
| --- | ---: | ---: |
| A header, 300 times | 0.31 ms | 0.57 ms |
| 1.2 MB of the log, 15 times in turn | 15.5 ms, at worst 33 | 16.7 ms, at worst 78 |

A first run of the last row gave 62 ms for the proxy. It ran second and with no pauses, so we suppose that it met the readers' limit on work.

## What we did not mend
With a certificate `curl` uses TLS, and so HTTP/2. There it often loses a refusal that is sent before the request's body has ended, and reports error 92. A stranger's batch showed that in 10 of 20 tries, and in 16 of 20 on `a7e4c72`. Pass `--http1.1`.

## How it is checked
Six mutants, `callers-*`, plant a fault in each rule. We built those faults behind switches, and each failed the test of its rule. Certificates come from three makers: our client, a test's own, and OpenSSL from the documents. A read key that `a7e4c72` made reads after a migration.
