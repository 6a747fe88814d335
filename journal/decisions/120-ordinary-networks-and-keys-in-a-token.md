# Ordinary networks, hosted databases, and keys in a token

**State:** in force
**Area:** clients
**Decision:** The client dials with hyper's connectors, the books hold their PostgreSQL connection in a transaction, and a key file may name a key in a PKCS #11 token.
**Cost:** The books take one of a pooler's sessions for as long as they are open. A token signs twice for each connection to a validator.

[A review](../reviews/findings/outside.md) tried 21 faults that users of other systems have reported, and found 16 here.

## A key in a token
| Option | Why not, or why |
| --- | --- |
| Make every `sign` fallible | Validators and hundreds of tests sign with keys that cannot fail. |
| A second type of key for venues | Each of eight signed things would take both. |
| **One type, whose secret may be in a `SigningDevice`** | `SecretKey::signing` lends the key to a job, and fails the job if the device failed. Outside it a failure leaves a blank signature, which nobody accepts. |

Mutual TLS signs through the same device, so the client's library never needs a secret. Each signature is checked, since a journal must not keep a batch that
another key signed. A refused PIN is forgotten, since a gateway that retried it would lock the token. A validator's key stays in a file: its lottery ticket needs the scalar itself.
SoftHSM cannot lose a session, so opening a new one after a failure has no test.

## Names and proxies
A longer limit for dialling would not mend a slow name server, since each read gives up on a validator sooner than 5 s, and that dropped the look-up. So the look-up now outlives its caller.
`HttpConnector` races the two families, and `Tunnel` speaks `CONNECT`. Loopback never goes through a proxy, or every local network would fail on a machine that has one.

## A pooler
| Option | Why not, or why |
| --- | --- |
| Unnamed statements, and a lock for each transaction | Two indexers could then take turns, each with a stale idea of the books. |
| A second connection that holds the lock | A killed writer's last commit could land after the next writer had begun. |
| **`COMMIT; BEGIN` in one message** | The pooler never sees an idle session, so it never lends it out. The open transaction has no snapshot, and holds back no vacuum. |

## Cases that stay refused
| Case | Why |
| --- | --- |
| `sslmode=require` with an authority that nobody has named | The released documents promise that the server is verified. To follow libpq would end that in silence. The error names `sslrootcert`. `verify-ca` checks the name too. |
| Ten units of an asset with 18 decimals | An asset's supply is below 2^63, which is why a credit needs no read. List it with 9 decimals. |
| A key file that its group may write, as after Kubernetes's `fsGroup` | Anyone in the group could swap the key. Mount it as a secret. |
