# A hand-over has stages, and a plan has a kind

**State:** in force
**Area:** operations
**Decision:** One enum names where a stopped folder stands, and one pure function says which step it may take. Each of the three kinds of plan is judged by a function of its own.
**Cost:** 390 more lines, most of them comments, named fields and three tests.

## The problem

A review found that a new engineer could not carry on the hand-over. One function of 117 lines judged every plan. It asked
`has_signed` 8 times and `gives_up` 4 times, so no reader could list what is asked of any one plan. What a folder might do
next was decided in three places, from six questions to the store.

## The options

| Option | Result |
| --- | --- |
| One enum for the whole hand-over, from the first report to the last conversion | No process sees that state. Each operator has only its own folder and a copy of the plan, so the enum would be a picture that no code consults. |
| A stage that is stored in the folder | It changes stored bytes, and could disagree with the seal after a power cut. |
| Gather every fact first, and then give one pure verdict | It changes which refusal comes first, and replays the log for plans that a cheap check refuses. |
| **A stage that is read from the folder, and a judge for each kind of plan** | The refusals and their order stay as they were. |

Only the last was built. `stage.rs` draws the six stages. Reporting, signing and converting all go through `Stage::after`, and a
seal is asserted to lead where that said. The longest function that judges a plan now has about 50 lines.

`Progress` stays beside it. That answers another question, how far a folder has come with one plan, which may be several epochs old.

## What writing it down showed

- **There is a sixth stage.** If the epochs file is lost during a conversion, the folder is being converted for a plan that its chain
  does not know. The flags already made `apply` leave it alone, and nothing said so. It is `Ahead`.
- **An assertion that looked true was not.** A lossless plan is refused if the log goes above the base, so no logged payment should be left out after that
  check. But the two facts come from two reads, and a failing disk can answer them differently. It stays a refusal.

One read has moved. `apply` no longer reads the witness of an unconverted folder before it has placed that folder. It still reads it
before it changes anything.

No test of the hand-over changed. Two mutants follow their expressions to the new names.
