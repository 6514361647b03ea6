# Large values on slow links

Seed 31090818 stalled: one client had two conditional writes of 128 KiB, 14 members and 2 Mbit/s. 807895d gave such runs 10 Mbit/s, on the guess that the link could not carry them in 60 s.

The guess was wrong. One copy for each member takes 14 × 131 KB ÷ 250 KB/s = 7.3 s, and a conditional write needs that twice. The two calls need **29.4 s**, or 36.7 s with one preempted ballot.
The client needed 8 to 20 s for each set of copies, and had begun only its fifth set at the 60th second. With the changes below, its last call ends after 46 s.

## Method

A temporary build drew 2 Mbit/s, large values, conditional writes and b of 2 or 3 in every seed. About one ordinary seed of the production transport in 280 is of that kind.
The **excess** is the sum of the seconds above 25 that the check with q servers took, over the slow ones of 3,000 such seeds. Each row includes the earlier ones. It also counts waits for `settle`, which no row changes.

| Change | Cause | Excess | Its test, before and after |
|---|---|---|---|
| None | | 1,846 | |
| No renewal or second copy while first copies arrive, until q members hold the value | Renewals expired behind the copies, and each liar's denial cost another copy. | 1,767 | |
| A connection with a large Store may be silent for half of the Store's timeout | It was closed after the time of one copy, although n share the link. | 1,685, with the whole timeout | A write of 1 MiB sent 14 to 18 copies to 11 correct members; now 11. |
| After a slow write of the accepted register, a preempted call waits twice that time | The backoff counted at most 1 s of a ballot, so proposers preempted each other's transfers. | 1,367 | Two calls: 42 to 48 s; now 36.4. |
| The pause lasts until the last first copy, also with q holders | The full queue dropped the renewals and both repetitions, which then waited 5 s. | 1,250 | A write took 1.4 to 3.1 times the time of its 14 copies; now at most 1.15. |
| That call reads the promise before it waits | It took the round that had preempted it for a new one, and waited twice. | 1,023, with a factor of 1.75 | |
| A refusal counts as an arrived copy | Members with full pending lists were sent the value again during the first pass. | 5% less, on a longer list | |
| A member that has answered gets one more copy in each period of the first pass's length | Three liars kept the link full, so that renewals expired. | 4% less, on a third list | A stalled write sent 62 copies in 30 s; now 17. |

None of these adds a request, so they cost 40,000 clients nothing. The tests are in `slow_link_test.go`.

Tried and dropped:

- Factors of 1.25 and 2.25 for the wait gave 1,097 and 1,052.
- Silence for the whole timeout fails `TestLargeWriteIsResentOnceItsConnectionsAreSilent`: a dead connection is replaced too late.
- One more backoff if the reads during it were slow, for two calls on one link: 3,037 against 3,012.

- Reading the record before an adopted value is sent, in case its proposer has finished: no fewer slow seeds, and 5 stalls against 1 among 191.

## Reads

A read expected 100 Mbit/s of its first provider, and asked another member after each doubling of that time. At 2 Mbit/s it downloaded 6 or 7 copies of 128 KiB, and more than 20 beside other transfers.
Once b+1 members owe it the value, one of them is correct, so it now waits as long as the slowest supported link needs. That gives 4 copies at b=3, and costs nothing against silent liars.
Among 191 slow seeds the stalls fell from 4 to 1, and the excess from 3,195 to 2,943; the seeds were chosen for being slow before, so part of that is chance.
A value of 1 MiB takes 5 to 8 copies instead of 7 to 11, because requests that wait behind another copy still time out.

## Result, and what is left

Without the change to reads, of the same 6,000 new seeds of that build, 10 stalled before and 1 after. Of another 6,000, **3 stall after**. That is, by estimate, one in two million ordinary seeds of the production transport.
In those that were read, the client was still transferring values at the 60th second:

- A call that loses a slot often sends the winner's value twice before its own. Several losses, or two calls on one link, make up to eight sets of copies.
- The longer wait is lost time, about 16 s, if the competitor has crashed or timed out.
- A copy that an agent has marked, or that a full pending list has refused, must be sent again. The simulator's limits of 1 ms and one version make that common.

## What the campaign found

At d6d6c17, five of two million seeds with the production transport stalled, which is five times the estimate above. All had b=3.

| Seeds | Cause | Change |
|---|---|---|
| 70645614 | Two calls ran ballots in a later slot, which had no wait, and preempted each other for good. | After a slow transfer, that case waits too. |
| 70931655 | Agents marked and removed each copy 2.2 s after it arrived, so that never more than five members held the value. With the real age of a minute, 4 MiB at 3 Mbit/s would do the same. | A server marks a large value only after the time of n copies on the slowest link. |
| 70582374, 71110457 | A call waited twice the transfer time. In the first seed its competitor had timed out. | It waits once, and again only if the accepted register has changed. The second seed passes since, but was not traced again. |
| 71980679 | Seven proposers adopted one large value. Those that yield to the queue came back without knowing the transfer time. | After a slow transfer, a proposal waits instead of yielding. |

Rejected for the agents: no removal while further members gain the version, because b liars could then keep an abandoned write for ever.

With these changes, 2 of 6,000 forced seeds stall, and so does seed 71866281 of the production range. There three calls contend, and one of them sends five sets of copies.
The remaining cost is structural: every ballot, also one that only adopts a value, sends it to all members, and the winner sends it again to the record.
