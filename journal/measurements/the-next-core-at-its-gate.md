# The next core at its gate

[The first runs](both-cores-on-one-machine.md) found the next core slower than the released one. [106](../decisions/106-the-next-core-copies-less.md) has its profile, and runs of each mend.
