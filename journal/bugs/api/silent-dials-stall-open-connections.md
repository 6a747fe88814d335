# A flood of dials that said nothing made a venue's open connection wait for seconds

**State:** mended
**Cost:** the API accepts 16 connections between two turns of its other work, and not 128, so in a flood of 30,000 dials a second a new connection more often waits a second or two

## How it showed
A stranger dialled one real validator 11,000 to 25,000 times a second from 6,000 addresses, and sent nothing. A venue read on a connection that was already open.
In three runs on a busy machine its slowest read took 3.4 to 4.2 s, and it got one or two a second. With the fix it got 15 a second of the 20 that it tried, and the slowest took 61 ms.

## The cause
Each dial makes a task and evicts another. The loop accepted 128 for every 61 tasks that ran, so thousands of them stood in line ahead of each step of an open connection.
With many addresses each eviction is slow too, since it goes through them all.

## The fix
The loop gives way after 16.

## The test
`a_flood_of_dials_is_accepted_no_faster_than_its_tasks_run`, in `crates/api/src/server/tests.rs`.

## What is left
Such dials are charged to nobody, and eviction is as slow as it was. The median read took 11 ms, which belongs to [an open bug](reads-wait-beside-hostile-venues.md).

A venue that dialled anew for each read always got in. Beside about 30,000 dials a second from one address, its median was 6 to 10 ms, and 6 to 46 before. But its slowest took 1 to 2 s in three runs of four, and in one of four before,
probably since the kernel's backlog overflowed. Beside 6,000 addresses its slowest took 1.1 s, and 4.1 before.
