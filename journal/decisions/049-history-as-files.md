# History as files

**State:** in force
**Area:** operations
**Decision:** History is exported through the API as files of certified heights, and restored into a stopped validator's log.
**Cost:** The files hold no checkpoint, and a kill loses up to a minute, which is fetched again.

## The problem
The [internal review](../README.md#reviews) of 4b490fc found that the guide forbade backups, and mended an archive by emptying it. Both are right for
a data folder, which holds what its validator signed: an old copy makes it sign twice. But the other validators keep about three
hours. So everything older lived on the archives' disks alone, in a format that nobody was allowed to copy.

## The options
We weighed these without building the rivals.

| What to copy | |
| --- | --- |
| The data folder's sealed segments | They hold vertices, which nobody needs later, and the validator's own last signature, which is the danger. They are tied to one validator and one version of the folder. |
| A snapshot of the state | It restores a validator, which peers do already, and no history. |
| **Certified heights, as the API streams them** | One record already proves itself, and already has a documented format and three readers. Anyone can make the copy, and nobody need be trusted to keep it. |

| Who writes it | |
| --- | --- |
| A thread of the validator | A slow or full backup disk would become a fault of the chain, and the copy would sit beside the original. |
| **A separate command, through the API** | It runs on another machine, and gets past a validator that is down or lying, as any venue does. |

| How it goes back in | |
| --- | --- |
| A stand-in peer that serves the files | No stop is needed, but it needs a key and a place on the mesh. |
| **Append to a stopped validator's log** | It is what [mending](034-mending-old-heights.md) does with a peer's answer, so the store needed 50 lines and no new rule. |

A file is written under one fixed name and renamed when it is whole, so the names alone say where to go on, and there is no cursor to
disagree with them. The price is that a kill loses up to a minute, which is simply fetched again.

## Measured
Our own figures, from one run of `standard` for 60 s on four validators: 2.4 million transactions in 880 heights, and 20 million
accounts. The program was an optimised build with assertions on, on a machine of 32 cores at a load of about 50.

| | |
| --- | --- |
| The log | 20.4 bytes a transaction, and 16.7 compressed. Random accounts and amounts leave Zstandard little to find. |
| `history export`, while it followed | 1 s of CPU, and 36 MB |
| `audit --history` | 1.2 s |
| `history restore` into an empty folder | 0.5 s |
| The start after that, which executes them all | 1.7 s |

With 150 validators each height's certificate is 3.3 kB, and does not compress, which should add about 5%.

## What is left
The files hold no checkpoint, so an emptied archive executes all history again. We first took that for a limit, but a validator
that is briefly not an archive takes its peers' checkpoint, and old heights go in beneath that unexecuted. The test does it both ways.
It would be better if an archive did that by itself.
