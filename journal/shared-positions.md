# Agents share disk positions through the servers

## The problem

Each agent compared a restarted disk with its own file. An agent that had been down, was new, or had lost that file therefore activated old disks, although another process
had known a later position ([0.6 repair-1, repair-2, repair-8 and refused-2](bugs/agents-accept-old-disks.md)). Agents that run in turn never meet, so an exchange between agents would not help.

## The rule

A restarted disk is old if the agent, or any correct server that answers it, holds a later position for it.
Agents sign their table and store it on the servers. An agent accepts a server's opening only after a round, begun after its first poll of that opening, has merged all servers' tables.
[The manual](../docs/recovery.md#shared-positions) has the steps.

| Decision | Reason |
|---|---|
| An entry has a directory number | Directory IDs have no order. Without a number, a replayed table could make a former volume current. |
| Every unknown directory is old, unless its server has created it or has been marked in this boot | A list of former directories misses those that no agent saw, and a liar can grow it. A new directory has the boot ID as its ID, and no complete partition of its own. The exception keeps [reinstatement](reinstated-directories.md) working. |
| Two entries of which neither continues the other merge into one that is ahead of every disk | The plain maximum would let an old disk hide the evidence by growing. The first design instead advanced an entry only while its server was active, but reinstatement needs the positions of recovering servers, whose terms advance. |
| Directory numbers wrap around | A breached agent could otherwise leave a maximum that no correct agent can exceed. |
| One request reads and replaces, and names the tables that the agent has merged | It is the compare-and-swap, and a round transfers no table that the agent has. A liar that pretends to restart causes only small requests. |
| Servers save the table in their maintenance loop | An fsync in the request would delay the agent's other requests on that connection. |

Rejected on paper: "an agent whose positions have a gap fails closed wherever a member holds more". A restarted agent cannot tell whether it has a gap,
so that would apply after every power loss, and one liar could then block all of its records.

## What it costs

- Clients send nothing more, and wait for nothing more. The read latency of `mass-casualty` was not measured again.
- Each agent sends up to 32 requests a second. While positions change, each has a table of about 130 bytes a server and a certificate. A server syncs one file and its directory at most once a second.
- After a server's start, the agent needs one round to all servers and one more poll, within the catch-up's wait. A server that has just become silent prolongs the round to 2 s, and the copies during that wait are then skipped.
- A server that cannot read its table, or a liar that pretends so, [delays the return from a power loss by up to 30 s](bugs/unreadable-table-counts-as-merged.md).
- One new request, which a server of cde44df9 answers by closing the connection, so servers are upgraded first, as before. One new file on servers, which that release ignores. Five optional keys in `disk-positions`.
- An unknown directory costs one more request, [for its term](directory-order.md).

## What remains of KB9

Let w be an acknowledged write that the snapshots of several sites lack, and that at most b of the members that answer still show. The old disks are detected unless one of these holds:

1. **No table is later than the snapshots.** No agent ran between w and the failure, or the failure came within about three seconds: a poll, an exchange and a save.
2. **No later table is reachable.** Every server and agent that has one is silent, lies or was restored too. A server whose table stays unreadable for 30 s is silent in this sense.
   A table whose signer is revoked or expired counts as a lie, because a thief can sign any position, and could otherwise make every disk old.

Neither case can be detected. Take the twin run in which the disks are not restored: nobody writes w, everything loses power at the moment of the snapshots, and the at most b members that hold w in the first run are liars that forge it.
A member that hides w in the first run is a correct one without w in the twin, and a silent one is silent there too.
Restored servers have the same bytes in both runs, including their tables. In case 1 all other tables and the agents' files are equal too. In case 2 those that differ belong to processes that can be equally silent in the twin, or to its liars.
So the deciding agent gets the same replies. The twin is inside the fault model, where the group must serve again and must not return w. The agent therefore serves the old value in the first run too.
With more than b correct holders of w, the catch-up's read does not fall below w anyway.

An entry from a file of cde44df9 is a later position without an order. [That case](bugs/unnumbered-entry-accepts-snapshots-of-replaced-disks.md) has its own twin.

A table that arrives after the activation changes nothing for a fully active server: the agent gives its directory a new ID, and [`status` fails](bugs/late-position-goes-unreported.md) if that concerns two sites.

## Tests

`internal/harness/simulation/shared_positions_test.go` has a script for each find, and random schedules in which three agents take turns and lose their files, disks are refilled and restored, and two liars replay or forge tables.
`-disk-schedules` sets their number. In the general simulation, liars replay tables, and half of the restarted agents lose their files.
`TestOldDisksWithoutSavedPositionsServeNoOldValue` is the expected failure for case 1.

Without the change, 4 of the first 12 schedules fail. With it, 400 schedules and 8,000 general seeds from 710000000 on had no violation.
On real processes, an upgrade from cde44df9 under load, and 16 rounds of random faults beside two liars, had none either.
