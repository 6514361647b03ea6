# Membership change

## Steps

An epoch may replace one member of a group. With rendezvous hashing over sites, any change within one site does that.
The planner takes one site's change and adds those of other sites for as long as no group changes twice. With 16,384 partitions two sites almost always share a group,
so this merges little, but it covers one case that matters: with exactly n sites, a removal is valid only together with an addition.

## No state but the map

A journal of phases was the obvious way to resume. The signed map already is one: `PreviousServers` says that a step is in progress, and the servers
say how far it is. `apply` plans each step from the current map and the inventory, so a resumed change may also have another target.

## A new member that never activates

The first rule was that an epoch ends when all groups are active. A new server that dies would then block every later change, a quarantine included.
What safety needs is only the fence: once a write quorum of the old group has the new map, an incomplete new member is the same as a member with a wiped disk.
So `apply` always waits for the fence, but not for a new member that the inventory drops again, and that member leaves in the next step.

## Skipped epochs: a permanent outage

A server that skips an epoch may have left a group and rejoined it, so it first marked all its partitions incomplete. But every change has at least two epochs,
so any server that was down during one lost its status as a source. Two such servers, the new member and b silent liars leave fewer than x sources, for good.
The simulator found this in 8 of about 2,500 seeds with a membership change and no lost disk, and in 156 with a wipe or rollback.

| Option | Verdict |
|---|---|
| Treat the partitions as recovering | Unsafe: a server that did leave is an old disk, on top of the one that x+1 masks. |
| Decide a skip of one epoch from `PreviousServers` | Covers a change of one site only. |
| Send the skipped maps one by one | Some host has to keep them all. |
| Record the last 64 epochs' changes in the map | Chosen. The server recomputes its own groups in each skipped epoch, and only the partitions that it left become incomplete. |

`apply` also waits with each epoch until a write quorum of every group has the previous one, and does not start a step
while more than n-1-b-x staying members of a changed group are incomplete.

## Two administrators

One lock and a durable map before any send exclude two maps for an epoch, as long as there is one administrator's directory. A copy that is merely outdated
learns the later epochs before it signs. Two copies that sign within the same round trip are not excluded; that would take consensus among the servers.
