# Work that was set aside

After `34ef07c` we built epochs, a council, upgrades, a commit rule with late certificates, fences and sessions for venues, and changes for higher rates. That work failed CI, on
the formatting of `fuzz/`, and was never reviewed. Meanwhile a review of `34ef07c` found [forks, double payments and halts](bugs.md). So we chose to mend what there was, and add nothing.

**None of those features is in the tree.** Their separate commits were lost. What survived is their last state, which is in the history as one commit, `e34bab0`.
Its journal pages tell their story: `git show e34bab0:journal/README.md`.

## What was taken from it
- Its CI, which runs its steps side by side.
