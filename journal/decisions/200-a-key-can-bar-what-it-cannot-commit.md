# A key can bar what it cannot commit

**State:** in force
**Area:** ledger
**Decision:** A suspended key's withdrawal is still dropped, but bars its ids in the venue's leaf until the key is replaced. A read key is revoked by a bar too.
**Cost:** Two kinds of dropped batch change the state. Up to 60 KB more in a leaf.

## The problem
[A suspended venue could end nothing](../bugs/api/suspended-venue-cannot-revoke.md). But its key may be a thief's, and the ledger learns which only later: the council resumes a good key, and replaces a stolen one.

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Let withdrawals commit | It breaks the promise that nothing does. A thief could use up ids after the venue has chosen its `--free-from`, flood the chain, and read every height that it got a withdrawal into. |
| An order by which the council withdraws | Those ids would have no receipt, and so be `used_before`. A plain `resume` would still pay. |
| `resume` voids all that was signed before | A batch would have to name the resumption, so programs that sign by hand would stop working. |
| **Bar the ids, for as long as the key lasts** | Chosen. A good key's bars are in force at `resume`, and a thief's go with its key. |

## The details
A bar is no final answer, since a new key lifts it. So `withdraw` still fails as `suspended`, but only once a leaf proves the bar. A client that meets a bar on its own id finishes the withdrawal.
It takes no leaf from before its key, or a liar could show it a thief's bar.

Ranges are never joined, or a thief could bar one more id for ever. I took that to bound what validators carry for it, but [it did not](../bugs/ledger/holes-in-the-bars.md).

A withdrawal bars only if its `cycle` is zeros. Otherwise a cycle whose last batch is one `noop` would bar its own id.
