# The read rule

## Problem

Concurrent and crashed writers split the correct servers among versions, so no version may have b+1 votes,
and an old one may have them from liars and lagging servers.

## Options

From the model that preceded the implementation, at b=2:

| Rule | Adversarial schedules, 120,000 reads | 200 writers, 2 liars: rounds p50/p99/max |
|---|---|---|
| One version per server; return the highest with b+1 votes | 215 stale | 2/8/17 |
| The same, retrying when b+1 report anything higher | None stale; 1,537 stuck after writer crashes | 2/9/22 |
| **Servers keep every version that may be current** | None stale or stuck | 2/3/3 |

We chose the third: return a version that is vouched, fresh, stable and verified.

## Evaluating it cheaply

The model sorts every reported version after every reply. A liar may list 65,536 versions, and evaluation
runs on a connection's reader, so that would let one server delay the replies of others.

`findHighestShared` instead jumps to the k-th highest of the members' own answers, until k agree. With
k > b the steps depend only on correct members' lists. With k <= b it stops after 1,024 steps at an upper
bound, which is safe because it only withholds freshness. `TestSearchesMatchTheirDefinitions` compares it
with the naive definition on 5,000 random sets of replies.

## Reaching three rounds with one value per reply

The model attaches every value to a Fetch reply. With 4 MiB values a reply can carry only one, and the first
implementation needed more rounds than the model. Real processes, 200 writers and 200 readers, two forgers;
reads by rounds, from 1:

| Version | Reads by rounds | p99 |
|---|---|---|
| Fetch every eligible candidate as soon as q have reported | 113, 4029, 5102, 693, 33, 1 | 4 |
| Wait for the remaining reports first, and keep to one target | 724, 13522, 5643, 21 | 3 |

Printing the request sequence of each slow read showed three causes:

1. At 7 replies, two forgers exclude nothing, so the lowest fresh version is one that a single correct server
   lists. It was fetched, the eighth reply made a lower one fresh, and that was fetched again. Now a read
   without a vouched candidate waits for the members that are not known to be silent, up to the hedge delay.
2. The one value provider held another candidate, or withheld it. Now b+1 vouchers of one target are asked.
   Their replies also carry the committed claims that often make the write-back unnecessary.
3. During a write-back, a higher version became stable and its value was requested for nothing (1.1% of reads
   without liars). Now a write-back is never abandoned.

A wrong turn: keeping to the lowest vouched candidate for good can stall, because its vouchers may be two liars
and a server whose retention has ended. After a retry the read targets the highest one, and fetches votes again.

"Rounds" is the longest causal chain, and a hedge counts as one. That overstates the delay when a request
follows a late reply of an earlier round.

## Large values

Redundant value requests carry `SmallValueOnly`, so only one server at a time sends more than 32 KiB. It gets
500 ms, doubling. Using the hedge delay for this would, by calculation, start five transfers of a 4 MiB value
over a 100 Mbit/s link before the first ends.
