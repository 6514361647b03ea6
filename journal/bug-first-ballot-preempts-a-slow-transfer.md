# Contending conditional writes of large values wasted each other's transfers on slow links

- **ID:** KB19. **Promises:** F5. **Status:** partly fixed.
- **Found by:** the simulator, as seed 71866281 with `--transport production` at 5295b29.
- **Symptom:** Three conditional writes of 128 KiB at 2 Mbit/s did not finish in 60 s, although their copies need 35 s.
- **Cause:** A proposal learned that its link was slow only from its own transfer, and each new slot began without that knowledge. In the seed, all three sent their values for one slot. In the next slot, one preempted another's nearly finished transfer, and had to send that value again.
- **Fix:** A proposal estimates the transfer time from its read of the record. If that is over 1 s, its first ballot waits for a round that began recently. Over 24 schedules the three calls now take 39 to 55 s, against 41 to 63 s at 5295b29. **What remains:** the estimate needs a large previous value, and a proposal looks at the record only every 6 s while it waits. So contenders still need up to 1.6 times as long as their copies, and a seed with several such writes can exceed the 60 s.
- **Test:** `TestThreeLargeUpdatesOnSlowLinksFinishWithinAMinute` in internal/harness/simulation, and `TestFirstBallotOnASlowLinkWaitsOnlyForARecentRound` in internal/protocol/conditional; mutations `first-ballot-preempts-a-transfer` and `first-ballot-waits-for-an-old-round`. `TestContendingLargeUpdatesNeedLittleMoreThanTheirCopies` shows the rest, as an expected failure. The three earlier mutations of these waits depended on seeds, and now have `TestPreemptedSlowProposalWaitsForOneTransfer`.
- **Cost:** One more round trip for a value above 16 KB whose read took over 170 ms. After a competitor has just crashed, such a call waits for up to 1 s per 16 KB.
- **Failed attempts:** The first version waited for any round. By reasoning, callers with a short deadline would then never have completed an abandoned one.
