# Fast clocks made a quick restart wait as after a long outage

**State:** mended
**Cost:** A small file, written once a second and never synced. After a reboot the wait remains, as a limit.

## How it showed

A sweep of the simulator met it twice in 3,120 seeds, and an independent test of the core showed it on real processes. One of four was down, the others restarted within a second, and two came up with clocks an hour ahead. The chain stood for ten minutes.

## The cause

A start took the age of its last vertex, by its own clock, for the length of the outage.

## The fix

A running validator notes its machine's boot id and uptime. A start on the same boot goes by that.

After a reboot no fix exists that keeps the guard. Take three intact folders whose clocks have jumped an hour, and three images that are an hour old under right clocks. Each validator reads the same disk and the same clock, and gets the same answers, so it waits in both cases or in neither. One peer with a right clock could tell it, but then so could one liar, or one image that came back with its old clock. A fork is worse than ten minutes, so it waits, and SIGUSR1 ends that.

Both seeds were of that kind. So the simulator now plays the operator, only where a run has wrong clocks and the outage was truly under a minute. Its bound on progress is unchanged.

## The test

`only_a_recent_note_of_this_boot_shows_a_quick_restart` in `crates/node/src/threads/uptime.rs`.
