# Two maps of one epoch, and the value key in the map

## The value key

After `key activate`, a workstation with an old secrets file went on writing under the stolen key. Servers cannot see which key a client uses, but they
do refuse every map but their own. So the map names the key, and the command returns once a write quorum of every group has that map.
A separate signed document, like the revocation list, would have reached a client only at its next poll.

The command takes no membership lock and keeps both server lists. A running `cluster apply` adopts an epoch with the same servers. The cost is that
catch-ups in progress start their 2.2 s wait again.

## Forks

Two copies of the admin directory that sign at once split the servers between two maps. Nothing reported this, and no command could end it, because each
one first needs a write quorum on its own map.

| Option | Result |
|---|---|
| The map with the lower hash wins | Writes acknowledged under the loser rest on a member that the winner lacks. |
| Consensus among the servers on each epoch | Prevents forks, but is a second protocol for a rare mistake. |
| Sign an ordinary next epoch | A server that one map removed and that holds the other stays active without the later writes (mutation `reconcile-without-catch-up`). |
| **Return to the servers from before the fork, and skip an epoch** | Either map differs from that in one member of a group. Every server catches up, under the rule that masks one old disk. It costs an outage like a restart. |

A fork is reported only if a server shows the other signed map. A differing hash alone would let one liar block every change.

A further case: if one map wins everywhere but on a silent server, its administrator continues, and that server later took the next epoch for a direct
successor of its own. A map now names its parent's hash, and a server with another parent catches up (mutation `ignore-parent-map`).

Forks are tested by scripted schedules and on real processes. Random seeds have one administrator.

## Fencing the forked groups

The first reverting map gave a stale read. It restored a member D that the forked group had replaced by N, and D counted at once. At n=10, D, five other correct servers and
two liars completed a write. N, two lagging servers and the liars still had the forked map, and were x exclusions.

| Option | Result |
|---|---|
| Name the forked servers as the map's previous ones | Fences one membership with no new code. But two maps that make different changes can each be in service, in different partitions. |
| Prove from the replies that all but one membership never served | Needs x members of every group to hold another map. With 16,384 groups and maps that arrive at random, some group always fails, so the outage would never end. |
| Require q+1 members of the restored group | Fences any fork, even an unseen one, but stalls while b members are silent. |
| Agents fence a list of memberships | Catch-up, `settle`, `recover` and `apply` all assume one joining member in a group. |
| **A suspended map, and one more epoch after the fences** | Chosen. A server refuses Activate, and the command reuses the ordinary fence. The map holds the list, so a killed command resumes. |

The cost is a new field in that one map, which 0.2.0 refuses. A fork with equal memberships needs no suspension.

| Further case | Result |
|---|---|
| The other copy's map is the one in service | Every map that a server shows is fenced (`reconcile-fences-only-its-own-map`). |
| A third map that no answering server shows | Its new member is active only if q of the old group hold it. So the command signs only after q show known maps (`reconcile-without-a-write-quorum`). |
| `apply` or `key activate` after a killed `reconcile` | They refuse a suspended map (`change-while-suspended`). |
| Both copies reconcile at once | The next suspended map inherits both lists. By reading only. |
| One map wins, and its administrator never sees the other | The loser has no active new member, so the ordinary fence covers it. By reading only. |

## Changed fault tests

| Test | Change | Why | Commit |
|---|---|---|---|
| The simulator's check of how many servers exclude a stable version | It adds up servers with one map ID, not with one epoch. | The first fork schedule failed on a server that no client of the other map can count. Without a fork the two rules are equal. | "Simulate a fork of the map, and inject the administrator's mistakes" |
| Process tests at b=1, in provision and bulk | Six servers instead of five | Five is refused now. Both tolerate one failure. | e0c743c |
| `TestDev` | Ten servers instead of nine | The new default | e0c743c |
