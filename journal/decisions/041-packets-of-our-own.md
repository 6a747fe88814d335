# QUIC, TCP, or packets of our own

**State:** in force
**Area:** links
**Decision:** Links send their own UDP packets, with copies of urgent messages, and use neither TCP nor QUIC.
**Cost:** About 1,200 lines of loss recovery and congestion control are ours to get wrong.

## The problem
With 49 of 150 validators down, a round waits for the slowest of 10,100 transfers. The [internal
review](../README.md#reviews) of 4b490fc found that 0.1% of loss alone took `crash` from a p99 of 908 ms to 1,604, and that
cold TCP windows alone did worse. We repeated the first: 1,137 / 1,642 ms (p50 / p99) with 100
validators at 300 tx/s. So vertices must travel more than once and behind nothing, and a parcel must
cross a quiet link in one trip, on an untuned kernel. And 150 validators must still fit one machine.

## What was built
All are in commit `a8d945f`, and the losers left in `2b02f07`.

| | |
| --- | --- |
| TCP | What we had: one TLS connection. |
| TCP and datagrams | Vertices in sealed datagrams, and everything else on TCP. |
| QUIC | `quinn-proto` driven from our thread, with GSO, GRO and `recvmmsg`. A stream for each message, and datagrams for the copies. CUBIC, from a window of 128 KiB. |
| QUIC at its best | The same with no window or pacing at all, and acknowledgements held up to 250 ms. No controller of ours could beat it, so we wrote none. |
| Our packets | TLS over TCP for the handshake, and then every lane in datagrams, with QUIC's loss detection. |

## The figures
All are our own. The benchmark is the links with nothing on top: rounds that wait for a quorum of
600-byte vertices, and 60 parcels a second of 1 to 64 kB. Times are p50 / p99 in ms.
```sh
git checkout a8d945f
cargo run --release -p tidewater-node --features rivals --example bare_mesh -- \
    --links quic-cubic --crashed 49 --critical   # add --network none --hosts ... on several machines
```

**8 machines of 8 cores**, one in each site of `world`, with 1,500-byte packets, 0.1% loss, 4 ms of
jitter, CUBIC and Linux's usual socket buffers. 49 validators are down. Runs took 15 or 20 s.

| | Round | Parcel | Cores |
| --- | --- | --- | --- |
| TCP | 644 / 1,617 | 102 / 639 | 2.0, at a quarter of the rounds |
| TCP and datagrams | 167 / 206 | 103 / 766 | 4.6 |
| QUIC | 168 / 235 | 90 / 285 | 7.3 |
| QUIC at its best, three runs | 164 / 185, 169 / 250, 174 / 295 | 82 / 214, 83 / 209, 81 / 206 | 6.0 each |
| **Our packets**, three runs | 168 / 311, 164 / 237, 164 / 246 | 81 / 212, 82 / 212, 81 / 229 | 4.2 to 4.3 |
| Our packets, each vertex sent once | 455 / 775 | 81 / 209 | 2.5 |

A round's p99 rests on about a hundred rounds, and differs more between runs than between designs.
Our last two runs, and the one with vertices sent once, are of `2b02f07`. One more run gave no
figure: a port was in use on one machine, so there was no quorum.

**One machine of 32 cores**, on `internet`, 5 s each. Nothing but delay can be put beneath TCP
there, so only its CPU counts. With all up there are 9 rounds a second, half as many again as a real
chain makes.

| | Cores, all up | Cores, 49 down | Parcel, all up |
| --- | --- | --- | --- |
| TCP | 13.3 | | |
| TCP and datagrams | 13.6 | | |
| QUIC | 19.7 | | 105 / 379 |
| QUIC at its best | 16.1 | 13.5 | 96 / 279 |
| **Our packets** | 12.3 | 9.6 | 93 / 250 |
| The same at `2b02f07` | 11.4 | 8.7 | 96 / 287 |
| That, with every vertex critical | 18.9 | | 100 / 334 |

## The choice
Copies mend the rounds, whatever carries them. Parcels rule out TCP: its window is the kernel's, and
no socket option keeps it. That leaves QUIC, which is as quick at its best, and is a library. We
would have liked it to win. But it takes 30 to 40% more CPU even with no controller, which is four
cores of a machine that has none to spare. And the rival that we measured still lacked what a node
needs: quinn counts datagrams against the window, so they wait behind bulk. It has one delay for all
acknowledgements, so either vertices cost a packet more or a parcel's lost tail waits 250 ms. One
socket lets a stranger's flood push out everyone's packets. Nothing tells it that a process has died.

The price is about 1,200 lines of loss recovery and congestion control that are ours to get wrong.
They touch no socket or clock, and are tested in made-up time and fuzzed. The handshake and the
cipher are still the libraries'.

## Where the first packet came from
One thing that was ours to get wrong, we did. So that a dialler may be behind a NAT, the listener answered to wherever a link's first
packet came from. An internal reading of 68054f5 saw that a lying peer holds the link's keys and can forge that source, and so have
all of its link's traffic sent to a third party. QUIC would challenge the new address, and send it little until it answers. We have
something simpler: the TCP handshake has already shown that the peer receives at its IP address, so a first packet from any other
is ignored, and only the port may differ (bbf136a). The price is that a NAT with a pool of addresses must use one for both protocols.
A liar can still aim its link at another port of its own address. With the check taken out at decb7de,
`nothing_is_sent_to_a_host_that_did_not_make_the_handshake` fails with "127.0.0.2:0 was sent a packet".

## The uplink
Its speed is a setting. An estimate from delays would take a busy peer for a full uplink, and we did
not build one. On one machine with uplinks of 200 Mbit/s and 49 down:

| Validators are told | Round | Parcel |
| --- | --- | --- |
| 200 | 164 / 218 | 110 / 455 |
| 1,000 | 186 / 326 | 107 / 660 |

## Wrong guesses
- We expected our own packets to cost a fifth of TCP. They cost about the same. A profile has a
  quarter in sleeping and waking, a third in the sockets, 5% in the cipher, and the rest spread thin
  over the first touch of each link's state. The same benchmark took 5.5 cores in all on 8 machines,
  and 11.4 on one.
- We took half of the wake-ups for the emulator's, and had it wait for the thread's next turn. That
  saved 7%, not 14.
- The first version let the round lane send whatever was not in flight. On reading it as a liar, we
  saw that each false claim of a loss drew 32 kB past the uplink's queue. It now has a rate.
- The first copies were timed from the hand-over, so a thread that woke late sent two together.
- The first 45 s of fuzzing found that when a loss and a probe fell due together, the probe waited
  for another flush. The 509,900 inputs since the mend are far fewer than the other targets have had.

## What the links could not mend
The first runs of parcels over these links collapsed, at 150 validators and 40,000 tx/s on the 8
machines, where 19 share one uplink. Each validator broadcast 2.1 MB of parcels a second, served
10.1 MB of *fetched* ones, and lost a quarter of what it sent. A parcel that was only late was asked
of two peers after 20 ms, and of twice as many every 100. Asking one after 300 ms cut the fetched
bytes to 2.0 MB, and the chain ran, though at a p50 of 1.2 s and a p99 of over 3. Unasked relays of
vertices then fed themselves in the same way, at 4,400 a second from each validator. Congestion
control on each link cannot help when the layer above answers delay with more traffic. A parcel is
now asked of one peer after 200 ms, and a peer that doubts too many gets no relays unasked.
A cap of four such relays a round for each peer was tried too, and dropped: a validator from which
`f` liars hide needs `f`, and the test of that failed. [Another page](../measurements/runs-with-parcels.md) has the
mended code on real machines.
