# Reinstating a replaced directory

## The problem

Eleven of 20 servers start without their volumes, and an agent refills the empty directories where a group has five other members. The volumes then return, and count as old in every partition.
The groups with six or more of them have no sources and need `recover`, although nothing was written there ([core4-3](bugs/remounted-volumes-count-as-old.md)).

Under the earlier write protocol this could not be fixed. A run in which the replacements accepted a write, and one in which they did not, left the same bytes on every remaining disk.

## The decision

Ballots supply the missing evidence. A directory accepts a write only with a floor. The floor of a replacement is above the term of the directory that it replaces, and q members have that term first.
A floor now also waits until b+1 of those members have kept their terms. The first floor of any replacement thus leaves its term on a correct member's original directory.
If all n members are on their original directories, with one term, no replacement had a floor.

The agent marks a returned volume at once, as before, so every path that does not finish the proof ends as it did. The mark only says whether the volume is as the agent last saw it.
The terms keeper, which already has every member's report, then undoes the mark for single partitions. No stored format changes.

| Condition | The run that it excludes | Mutation |
|---|---|---|
| Equal terms on all n members | The group was refilled in two halves, and all ten volumes return | `reinstatement-ignores-terms` |
| Reports from after the last return | The only witness is unreachable, and its cached report is old | `reinstatement-uses-earlier-reports` |
| The term is that of the opening, and the opening is the first | Another agent has raised the volume to the group's term | `raised-term-is-unchanged`, `reopened-directory-is-intact` |
| The position is not behind | The witnesses return as snapshots from before the advance | `snapshot-with-older-terms-is-intact` |
| The volume is the latest replaced directory | A copy of a reinstated volume returns after later writes | `any-replaced-directory-is-intact` |
| b+1 witnesses that have kept their terms | The voters lose their disks between a floor's bound and its advance | `floor-needs-no-witness` |
| The term is at least the map's lowest | `recover` or `settle` has given the replacements floors, which needs no witness | `reinstatement-ignores-commands` |

A command's floor is the lowest term of the map that it has signed, so that map is its witness. If no member and no agent has the map, all evidence of the floor has left with the replacements,
and the inputs equal those of replacements that never had one. That is [case 2 of KB9](shared-positions.md#what-remains-of-kb9).

The condition on witnesses costs no progress. It fails only if at most b + (n-q) = x-1 members have kept their terms, and then no floor can be bounded either.

## What remains

The rule is sufficient, not necessary. A partition still needs `recover` in three cases, in which the agent cannot prove that no write was missed:
a replacement had a floor there, as when servers lose their volumes one after another; a member never returns or lies about its term; or a volume is restarted again before the last one is back.

## Options that were rejected

| Option | Why not |
|---|---|
| The agent saves the partitions that it has seen a replacement serve | Built earlier. It [served stale reads](bugs/outdated-partition-list-hides-old-disks.md). |
| Refill no directory while any of its groups lacks sources | On paper. It leaves groups out of service that have enough sources, and misses servers that start at different times. |
| Compare the summaries of all members | On paper. With eight replacements no other member needs to hold the write. |
| Save the sum of each server's terms beside its position | Built and removed. Its mutation survived, because the manifest's generation is already part of the position. |
