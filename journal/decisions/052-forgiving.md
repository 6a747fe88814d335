# Forgiving: doubts that lapse, and waits that fall

**State:** partly superseded by [079](079-pruning-the-defences.md)
**Area:** ordering
**Decision:** Accusations lapse after a probation, and long waits fall again.
**Cost:** At 150 validators, waits stay long for 51 rounds after a storm.

Two defences only ever tightened. Neither showed in a run of a minute on a good network, and
[the simulator](053-meeting-the-bounds.md) found both. The figures are our own.

## Doubts
A peer whose vertex came late was doubted for 10 s, and four times as long for each repeat, up to an hour. One repeat was
forgiven for each hour of good conduct. But a lost packet looks just like a hidden vertex. In seed 21336, eight validators
with no liar among them lost 1% of their packets. Within 50 s two were suspects, and one of those never opened its reads
again. By arithmetic, any network that loses packets ends so: a mishap every few minutes outruns a pardon every hour.

| Option | |
| --- | --- |
| Doubt only on a second late vertex within 10 s | Each liar then has one free, every 10 s. |
| Excuse a vertex whose own copy comes after all | Liars would send it. |
| Escalate only a doubt that others share | At 7 validators two slanderers and one lost packet are enough to share it. |
| A probation as long as the last penalty | Runs away as before, only later. |
| **A probation of `f` seconds, and 40 s at most** | Chosen. |

Only the last was built. Whatever rate of mishaps is allowed to the honest is allowed to liars, so the question is what they
can do with it. Together they can now slow fewer than one round a second for ever, at any size. In their first ten seconds
they could always do more, and the bounds cover those. Small committees have no margin against slander, and get the shortest probation.

## Waits
They doubled when more than `f` distinct anchors had failed, and halved after 512 rounds. In seed 20828 a storm took them to 32
times, 7.7 s a round. Twenty seconds after it, one liar's slot stopped the chain. Five halvings would have taken 2,560 rounds, each
as long as the liars liked. A restart of everyone was enough to double them (20954).

They now fall after a run of quorums that shorter waits would have suited, and straight to what those needed. The honest make
quorums by themselves, so liars cannot prevent that. They can *cause* it on a slow network, by being prompt.

Our first version fell after three quorums, and doubled that each time it was wrong. But at 150 a wrong fall spoils 50 rounds before
it is undone, so three good rounds would have alternated with fifty bad. The run is now `f + 2`, and four times as long after each
wrong fall, up to the 512 of before. That was reasoned, and has been run only in the module's tests.

## Left
At 150, waits that a storm has made long stay so for 51 rounds after it.
