# Protocol 12 on many machines

## The question
What are the finished protocol's waits at full size, with real signatures: healthy, with 49 killed or lying, in bursts, through changes of epoch, and at national size?
And does a chain of 150 keep its promises for eleven minutes among liars, through a change of epoch and a restart of everyone, and take back a validator that was away for ten?
One machine cannot say. Real signatures do not fit its cores at 150, and 150 states of 250 million accounts do not fit its memory.
The smallest cluster that answers this has 150 machines for validators, and two for the venues of each of the eight regions.
