# Replies that outlive a recovery

A campaign of 1,000,000 seeds at commit 9f99896 gave seven violations with three causes. Each seed passes once the fixes are applied to that commit,
and its trace is unchanged until all its faults have been injected.

## Old replies (seeds 284823, 82863, 607819, 609843)

In all four, every correct holder of a committed version lost its disk, and `recover` rightly went on without the version. A read had collected some
replies before the loss, and got the rest after the recovery. Acknowledgements expired after 2 s, but votes and committed claims never did: within the
fault model they stay true. In the first seed the read returned the lost version as stable. In the others it audited the old claim, and accused a correct server.

Further cases of the kind, found by reading the code and then scripted:

- The read writes the lost version back. Its counter can be above those of later writes, so it replaces a write that was acknowledged after the recovery.
- An old claim and b liars make any lower version stable, so a write is acknowledged without a quorum.
- The read ends before the loss, and only its audit spans the recovery.

| Option | Result |
|---|---|
| Let the checker accept it: the read could be linearized before the loss | Rejected. True of the first seed, but not of the further cases. |
| Drop a member's claim when it reports that it is incomplete | Rejected. A client that is cut off from the member never hears that. |
| Expire claims alone | Rejected. The read would then write the lost version back, which is worse. |
| Expire everything after 2 s | Rejected. Slow transfers would pay a round, and overloaded clients would never finish. |
| **Restart a read after 10 s; `recover` waits 11 s if it may lose a write** | Chosen. No read within the default timeout changes. |

The restart happens only when the read has something to return or write back. It keeps the bound, the values and the fact that they were vouched.
My first version dropped that fact, so a transfer of over 10 s would never have finished on a record that is overwritten more often.
A write-back that takes over 10 s may be sent twice. A write needs round trips under 2 s anyway, so its claims expire with its acknowledgements.

Not covered: a server that `recover` was told to ignore but that still answers clients, and a write that began before the loss and is still
being retried afterwards. That write is concurrent with the later ones, and may win with its old counter.

## Backoffs of a minute (seeds 555380, 895261)

An outage made one ballot of each proposer slow, which set the base of its backoff to 3 s. That doubled with every wait, up to 96 s. The slot was
long decided, but a blind write had replaced its winner, so each proposer needed a ballot to learn the outcome. Each such ballot looked like a live competitor
to the others, and doubled their wait. The last one slept for over 26 s on an idle cluster.

A proposer that finds the record changed now reads the marker, and needs no ballot. The marker is missing if its writer crashed, so the backoff is also
capped: at 6 s, doubled for each of the proposer's own slow ballots. A fixed cap would let proposers on slow links preempt each other for ever.

## A checker timeout (seed 975978)

The fault phase ended just after a burst began, so over 60 writes that were meant to be partial all completed, concurrently. Porcupine tried their subsets for a minute.
It now first searches only the orders in which versions ascend, under the same specification, and runs the full search if that fails. The seed takes under 0.2 s.
A budget of 2,000,000 steps replaces the timeout, so the result no longer depends on the machine. Exhausting it is still a violation.

## Biased campaigns

I made every seed wipe most disks. About 95% of those seeds run `recover`, against 1% of ordinary ones. The first 6,315 gave ten violations with two causes:

- Nine: a waiting proposer found its promise register empty, took the zero version for the pair's current slot, and wrote a promise without a slot.
  A proposer now stops if that register is below its own promise.
- One: the record had lost a version whose promise survived. `settle` fenced the pair with the record's counter, which was below that slot, and activated it.
  If the sources cannot exclude a slot above the fence, `settle` now treats the record as undecided, and so picks a counter above every listed one.

With those fixed, 16,000 seeds gave two stalls. An accepted value had outlived its promise, so a proposer of a lower slot began new rounds until its deadline.
It now fails at once. The record's conditional writes stay refused, as behind any closed slot, until blind writes move it to another pair.
The next 10,000 seeds gave no violation.

With only conditional workloads, two more clients, and more pauses and power losses, 12,000 seeds gave no violation.

One of 40,000 further ordinary seeds stalled because `settle` failed: its three Fetches, sent within 3 ms, all overtook their Commits. The attempts are now spaced out.
That trace also shows an agent holding back a decided record until it has tried the partition's other undecided ones, here for over 18 s. That is unchanged.

## The rewrite in settle

The first option below [later replaced the chosen one](settle-and-auxiliary-registers.md).

To close the current pair, `settle` stores the record's value again with the next counter. That replaced any write with the current counter that completed
after the vote. An absent record went straight to counter 2, so there even a Put that began later was lost.

| Option | Result |
|---|---|
| A version adjacent to the current one, in the same chain | Safe against blind writes, but not against a winner that is decided and not yet published. It needs a new fence format. |
| Never rewrite: conditional writes fail until a Put | Moves the same race to the user, with a longer window. |
| Take the record out of service first | Needs a new request, and the agents would activate the record again at once. |
| **Wait 11 s, vote again, and raise the counter by one at a time** | Chosen. A write with the current counter began before the first vote, so the default timeout has ended it. |

This narrows the race and does not remove it: the slot's consensus state is what was lost. A write with a longer timeout can still complete between
the last vote and the Store, and so can one that a silent member's return has just made possible.

## Changed fault tests

| Test | Change | Why |
|---|---|---|
| `checkHistory` in the simulation | A restricted search precedes the full one; a step budget replaces the timeout | Above. It accepts a history only with a linearization that the full search would accept too. |
| `scheduleBurst` in the simulation | Half of the bursts add a read that depends on a later page | No seed of the first 4,000 caught the mutations `first-committed` and `exclusive-cursor`. Seed 158 now catches both. |
| `isConcurrentImport` in the simulation | A version with a sequence number is no import | It excused the lost edit of the mutation `slot-per-import`, which no seed of the first 25,000 caught. |
