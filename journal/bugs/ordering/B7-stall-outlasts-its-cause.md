# B7: With more than `f` convicts and lost disks, a stall lasted until operators stepped in

**State:** mended
**Cost:** in a stall of over 10 s, liars can have their hidden first vertices made public, and 184 kB of twins for each second of it

## How it showed
Two validators of four had once signed twins, as after old copies of their disks were restored, and now behaved. The rounds stopped for good. A test pinned that,
and operators had to set `lift_history_bound` on a quorum.

## The cause
A vertex is echoed only if it could be an honest one, and with more than `f` faults an honest vertex may never look so. There were two ways.
1. Its author had twins anywhere in the graph. A stall collects nothing, so they stayed there.
2. It rested on history that was public for its author, by the word of validators that then lost their disks.

## The fix
1. Twins no longer count against an author once a later vertex of its own is public.
2. A validator that has signed nothing for 10 s is **stuck**, and echoes any recent vertex. Only the twins in that vertex's history are still limited: to one share, and one more for each further 10 s.

We did not lift the limit on what a validator *cites* after a time. Liars could then wait for one honest validator to be away, and have every other cite a different hoard. No honest vertex would look
honest again, so each later round would need the same wait. What is echoed becomes public for everyone, and leaves every honest vertex light.

## The test
`with_more_than_f_convicted_rounds_go_on_by_the_slow_path_or_else_by_the_operators_override`, whose second case now demands that rounds go on, and
`a_vertex_that_never_looks_honest_is_made_public_once_the_rounds_have_stood_still_for_long`.

## What is left
More than `f` validators that have lost their disks *at once* still do not sign again by themselves, since that could fork the chain. That the stocks of twins are large enough is not proved, so the operators' switch stays.
