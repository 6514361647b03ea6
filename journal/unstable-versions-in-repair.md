# Unstable versions in repair

**Problem.** Release 0.4.0 copies versions that b+1 members hold and no quorum is known to have, in three places: a catch-up with recovering sources, anti-entropy, and `settle` or `recover`.
With ballots, a writer may already have excluded such a version.

| Option | Result |
|---|---|
| Copy it despite promises | Two competing writes succeed. The mutation `recover-installs-unstable-version` shows it. |
| Copy it with an ordinary Store | The target has just got a floor, which refuses every earlier ballot. This equals the next option. |
| Do not copy it | Safe within the fault model, but a catch-up then drops an acknowledged edit beside four old disks, which 0.4.0 keeps (`catch-up-adopts-nothing`). `recover` would leave each such record undecided. |
| Adopt it in a new ballot | Chosen for the catch-up and the commands. |

**Why adoption is safe.** Any genuine version is a valid base of a ballot if enough members that promised the ballot exclude every higher version. Whoever vouches for it need not have promised.
So an adoption is an empty ballot whose base comes from listings. A recovery without enough sources requires instead that no member which promised lists a newer version, which is the condition of the verdict "may be stale".

**Why it masks as much.** The catch-up activates the record only with a stable version at or above the vouched one. That needs q members, where 0.4.0 activated with fewer.
But the copied version was then excluded by too few members, and a read needed q for its write-back too.

**Anti-entropy adopts nothing.** It spread partial writes only so that summaries converge. The removal of abandoned writes does that too, and a write that failed then stays without effect.

## What failed

- A read option that adopts the highest vouched version depends on the same replies that the first read has missed, and cannot work without sources.
- The first adoption stopped at q promises. A liar made up that quorum and then dropped the Store, so `settle` failed with exactly q correct members (simulated seed). It now aligns every member that answers, and repeats the ballot.
- Ballots reverse the order of values when original disks return after a restore: the restored value has the higher ballot and the lower ETag. Every such record became undecided.
  During a suspension, `recover` now compares ETags if the higher ballot is from that suspension.
- Activating an undecided auxiliary register with its highest committed version let that register go back. `settle` now writes a fence. After the deletion of the registers, servers refused that fence and the record stayed suspended, so those IDs now count as unused.
- A client that had seen a register's committed version, and read it again after the deletion, would have accused a correct server.
