# How repair agents divide the work

## Problem

Every agent of 0.4.0 covered the whole cluster. Four agents refilled a site only 1.6 times as fast as one, and copied each record twice.
So operators ran two, and with both down, routine reboots stopped the store.

## How agents find each other

| Option | Outcome |
|---|---|
| A list in `repair.toml` or in the map, and heartbeats between agents | Each new agent changes every configuration or signs an epoch, and 240 agents need 57,000 connections. It also measures the wrong links. Rejected on paper. |
| Each server lists the agents that poll it, and that list divides its repair | A liar could tell each agent that it is alone, and draw the full rate of all of them. Targets of one partition would no longer share a scan. Rejected on paper. |
| A lease for each partition on the target | It balances unequal agents best, but has the same two faults, and more state. Rejected on paper. |
| Heartbeats to one group, and b+1 votes for an agent | Chosen. It needs no configuration. With 240 agents, each of those ten servers sends 3.7 Mbit/s (computed). |

## Takeover

Heartbeats show only that a process runs. The first design judged each peer by its progress, with one rule for stalled peers and one for slow ones.
The chosen rule judges nobody: while work remains, the number of agents on a partition doubles at intervals. Progress therefore does not depend on the roster at all.
An agent waits as long as its own share took, so working peers are rarely overtaken.

Every agent still polls every server. Dividing the polls would have let an agent without saved positions activate old disks that another agent could have detected.

## Measurements

The method is in [the manual](../docs/measurements.md#several-repair-agents). The old version ran after the new one, not alternately.

| Agents | Before: seconds; copies of each record | After |
|---|---|---|
| 1 | 25.8; 1.00 | 25.9, 25.4, 25.6; 1.00 |
| 2 | 20.0; 1.42 | 13.6; 1.00 |
| 4 | 15.4, 15.8, 15.7; 1.89, 2.05, 2.08 | 8.4, 8.2, 8.4; 1.00 |

The simulator at first showed 1.29 copies with four agents, and 1.12 with one. The first pass repeated the copies that were still in flight from the wait before it. It now waits up to a second for them.

## Anti-entropy

One limit of 1,000 records a second for each agent became 4,000 for each server, which the agents share. A limit for each pair of agent and server was rejected:
when a third of 240 sites return, the agents would read at their full capacity, over a million records a second (computed).

The backlog is extrapolated from the partitions that a repair has finished. A difference of record counts would be exact for new records, but blind to overwrites.
It does not change the exit code of `status`, because every acknowledged write is still on a write quorum.
