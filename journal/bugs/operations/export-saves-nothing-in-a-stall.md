# `history export --until now` saved nothing on a stalled chain

**State:** mended
**Cost:** It fails as `not_current` in a stall, where it used to wait.

## How it showed
A newcomer who followed the manual met it first. An independent test of suspected losses then stopped two validators of four. After 45 s the folder was empty, and SIGTERM saved nothing. It is the first step of a restart.

## The cause
The feed waited to learn the present before it read any height.

## The fix
If the present is unknown, it takes the heights up to the highest that any validator shows. The export then fails, so that no script takes it for complete. `index` books them too, and goes on waiting.

An independent test of that found that one survivor, or two that have restarted, name no height at all. The export then reads their logs until nothing has come for 10 s.

## The test
`test_an_export_saves_what_a_stalled_chain_has` in `check/guards/test_survivors.py`.
