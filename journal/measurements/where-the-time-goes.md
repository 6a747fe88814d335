# Where the time goes

## The question
With a machine for each of 150 validators, where does a cycle's time go: healthy, with 49 faulty, in an auction, and at national size?
One machine cannot say, since 150 validators wait for its cores there, and it cannot hold 150 states of 250 million accounts.
The smallest cluster that answers this has 150 machines for validators, and two for the venues of each of the eight regions.
