# A burst of patches of a large record times out

- **ID:** 0.6 listed-21. **Promise:** F5. **Status:** no longer occurs.
- **Found by:** the [review of patches](../patch-review.md).
- **Symptom:** Of 200 patches at once on a record of 1 MB, one or two missed their 10 s. So did one of 1,000 patches of 1 KB.
- **Cause:** Each caller read and parsed the whole record in each of its rounds. With ballots, one writer applies the others' announced patches. Those runs had no packet loss and no far member, so neither [s2core-1](editors-time-out-beside-silent-servers.md) nor [s2core-5](editors-starve-beside-far-servers.md) explains them.
- **Fix:** None was needed on the present protocol. On real processes and four shared cores, the slowest of 200 patches of a 1 MB record took 0.6 s from one client, 1.0 s from 20 or 200, and 0.6 s through a gateway (one run each).
  The burst of 1,000 patches ran only in the simulator.
- **Test:** `TestBurstOfPatchesOfALargeRecordMeetsTheDeadline` in test/e2e. It has never failed.
- **Attempt:** A simulator whose patches stored values of 1 MiB finished 200 patches at once within 0.35 s: from 1, 20 and 200 hosts, and from 200 with servers at 100 Mbit/s. 1,000 patches without a size took 0.3 s.
