# Membership change

## Steps

An epoch may replace one member of a group. With rendezvous hashing over sites, any change within one site does that.
Until an upgrade from 0.4.0 is finished, the planner takes one site's change and adds those of other sites for as long as no group changes twice. With 16,384 partitions two sites almost always share a group,
so this merges little, but it covers one case that matters: with exactly n sites, a removal is valid only together with an addition.

## Transitions

With one site in each epoch, growth from 240 to 1,000 servers at 60 sites took 60 epochs and copied 132% of all replicas, where 76% suffice: the first sites to grow attracted copies that later sites took away again.
The plan alone took 38 CPU seconds. Regions made that planner unusable, because a new label can replace several members of a group.

| Option | Verdict |
|---|---|
| Move ranges of partitions to their final groups at once | Replaces several members of a group in one epoch, which needs joint quorums in every client. |
| Store every group in the map during a change | 205 kB for each epoch, and again for each epoch in the history. |
| **Store both placements and a step count** | Each host derives the intermediate group. Ten epochs, exactly the necessary copies, and a plan of 0.8 s, or 1.7 s with five regions (`BenchmarkPlanGrowth`). |

A change can be redirected, for example by a quarantine, so the start of a transition can itself be a transition. The map therefore has a list of stages, each with a bitmap of its servers.
The history stores the transition of each earlier epoch, so a server that skipped epochs still computes which groups it stayed in.

Revoked, failed and just-joined servers must leave first. A first draft only ordered them before the others. But a quarantine skips the copy ahead, so its epoch would have left a tenth of a running growth to the catch-up.
Such a stage now replaces only the urgent servers.

With one kind of domain, the exchange property of matroids gives every step a replacement within the limit. With both, two members may have to exchange their regions, which no single replacement can do.
Growing from 40 to 200 servers in 5 regions with 12 owners, at most 7 of 1,024 groups had a third member in one region, and none exceeded the owner's limit. Avoiding that would need copies to servers outside the final group.

Growing from 30 to 120 server processes with 30,000 records took ten epochs and 61 s on ten cores. None of 12,121 concurrent operations failed, and their read p99 was 43 ms.
The fullest new server peaked at 1.06 times the final mean, against 2.4 before.

`maskstore-harness simulate --ballots from-start --large-changes` gives every seed such changes, with random regions and owners. The first 4,000 seeds had no violation.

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
