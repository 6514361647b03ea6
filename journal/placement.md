# Placement

## Problem

A group needs n servers at n distinct sites. Every host must compute the same groups from the map alone, and a change may replace at most one
member of a group. With 16,384 partitions and equal sites, the fullest server may hold 1.15 times the mean at 240 servers and 1.3 times at 1,000.

At 1,000 servers the mean is 147 partitions. With independent hashes the count is binomial, with a standard deviation of 12, and the highest of
1,000 is about 3.2 deviations up: 1.27. So I expected plain rendezvous hashing to miss the target for some sets of server names.

## Options

Each cell covers 100 sets of server names at n=9: the median and the worst ratio of the fullest server to the mean, and how many sets missed the target.
The first three options were a throwaway test, with SplitMix64 as the hash.

| Option | 240 at 60 sites | 1,000 at 250 sites | 240 at sites of 1, 2, 4 and 9 |
|---|---|---|---|
| Rank the sites, then the servers in each | 1.115, 1.187; 6 missed | 1.275, 1.438; 24 missed | 4.13, 4.20 |
| Rank all servers; take the best of each site | 1.112, 1.170; 4 missed | 1.275, 1.397; 20 missed | 1.18, 1.27 |
| The same with 65,536 partitions | 1.055, 1.093 | 1.133, 1.170 | 1.14, 1.17 |
| **The same with 16,384, and a permutation as the score** | 1.053, 1.077 | 1.119, 1.166 | 1.13, 1.15 |

Ranking sites first gives a site with one server as much data as a site with nine. Ranking servers weights each site by its size, with no weights or
logarithms. Small sites still carry about 10% more per server, because a large site's second-best server is passed over.

Four times the partitions would meet the target, at four times the summaries, table memory and catch-up requests.

The chosen score is a permutation of the partition numbers, keyed by the server's ID. Each server then has exactly as many top scores as any other, and only the
variation of the cutoff between partitions is left. It gains as much as four times the partitions. A score still depends only on
one server and one partition, so a change within one site replaces at most one member of a group; a property test checks that.

Not tried: a stored table that a balancer fills. It would be exact, but adds 295 KB to every map.

## Cost

Measured on a 32-core AMD EPYC virtual machine at a load average near 75, so these are upper bounds (`go test ./internal/cluster -bench .`).

| | 240 servers | 1,000 servers |
|---|---|---|
| One group | 2.5 to 3.4 µs | 8.9 to 9.6 µs |
| Verify and parse a map | 1.1 to 1.5 ms | 3.5 to 4.1 ms |

Groups are computed on first use, so a one-shot command computes one instead of spending 150 ms on the table. Clients in one process that
parse the same bytes share one map and its 295 KB table.

## A server's own partitions

A server computed every group for each new membership, to find its own partitions. A group cannot answer while its members differ in the map, and a quarantine
leaves it no spare member. On the one-fifth bed, with 20 servers on each machine of 6 cores, the installations were spread over 850 ms, and the read p99 of that second was 441 ms.
`key activate` keeps the placement, and had 51 to 64 ms.

A server now skips a partition once another server of its site has a higher score. `BenchmarkPartitionsOfAServerInANewMap`, 240 servers, one run each on a busy machine:

| Sites | Before, ms | After, ms |
|---|---|---|
| 12 | 65 | 4.7 |
| 60 | 54 | 17 |

The first guess was that refused operations wait too long for their retry. Restarting them after each map exchange changed 439 ms to 441, and was removed.

## Regions and owners

With 15 of 60 sites cut off, release 0.4.0 could write only 52% of the records. One owner with 20 of 240 sites had more than b members in 4% of the groups.

| Option | Verdict |
|---|---|
| A tree of domains, as in CRUSH | An owner has sites in several regions, so the domains are no tree. |
| Take the best sites that fit both limits | Exact for one kind. With both it can stop short of a group that exists: one owner's two sites in a region block the only site that could fill another. |
| **The same, and then augmenting paths** | Sites are the edges of a bipartite graph between owners and regions, and a group is a subgraph with bounded degrees. A test compares the limits with an exhaustive search in 300 random inventories. |

Domains that limit nothing give exactly the groups of a map without domains, so labelling a cluster moves only the copies that break a limit.
The labels are fields of each server. A separate table by site would have needed its own copy for the previous membership, for each forked one and in the history.
A client strips them from the key of its connection, because a new label would otherwise have cost every workstation a handshake with every server.

A limit can overload a small region. Weakening the limit to protect balance would silently give up the guarantee, so the plan prints the fullest server instead.

Giving 60 running servers five regions and one owner moved 24% of the replicas in six epochs. With 20,000 records of 2 KB on ten cores, that took 29 s, and none of 29,296 concurrent operations failed. Their read p99 was 102 ms.
