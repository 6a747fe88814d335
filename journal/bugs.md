# Bugs

Every bug that has been found since `34ef07c`, with its state and what its fix cost. `scripts/check_bugs.py --write` makes this page from theirs.

The numbers come from a review of that commit. **A** is a wrong answer or lost data, **B** a halt or a crash, **C** a long wait, **D** one party exhausting a validator,
and **E** the rest. Other letters, and no number at all, mark what was found elsewhere.

| | What happened | State | What the fix cost |
| --- | --- | --- | --- |
