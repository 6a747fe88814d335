# Protocol 10 with a machine for each validator

## The question
With all 150 validators on one machine, each has a fifth of a core and they share one disk. The simulator gives the next core 0.79 s, and that machine 1.0 s.
Is the difference the machine's, and what do both cores take with 49 faulty when each validator has its own CPUs? One machine also cannot hold 150 states of 250 million accounts.
The smallest cluster that answers this has 150 machines for validators, and one for the venues of each of the eight regions.
