# Three slow cases on many machines

## The question
Where does the time go in a national auction, in a validator's return, and under `spoil`, with today's programs on a private chain?
The national auction has never run with today's clients, and none of the three was traced to its end.
One machine cannot say: 150 states of 250 million accounts do not fit its memory, nor 300,000 connections and real signatures its cores.
The smallest cluster that answers this has 150 machines for validators, and two for the venues of each of the eight regions.
