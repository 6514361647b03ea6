# One write of the soak timed out

- **ID:** soak-1. **Status:** open. **Found by:** `scenarios/soak-conditional.toml` at 0456144b, in its only complete run for release 0.6.0.
- **Symptom:** One of 1,336,579 writes ended after 10 s with `outcome unknown: timed out behind other writers of the record`. The scenario allows no failure. The history was linearizable.
- **Cause:** Not diagnosed. It was a write of key 16, 627 s into the run. Of nine servers, s4 had a slow link for the first 7 s of the call, and s6 corrupted values for 8 s and was then killed.
  The slowest write of the hot records that succeeded took 7.8 s, so the margin is small in general. [simulator-42](writers-preempt-each-other-for-a-minute.md) may be related.
  The soak had 16 cores of its own, and the machine's other 16 were busy.
- **Attempt:** In the simulator, twelve mixed writers on six hosts, beside an inventing liar and a member 400 ms away, had no call above 0.5 s in two runs of 15 s.
  [s2core-5](editors-starve-beside-far-servers.md) fits the symptom if the liar made the slow member part of every write quorum. That is unconfirmed.
  With nine servers, 64 callers mixed reads, blind and conditional writes for 11 s, beside a member 400 ms away and one that corrupted values or was silent. No call of four runs took over 0.4 s, also with that far member at 1 Mbit/s.
  [far-editors](editors-that-become-far-starve.md) and [s2write-3](large-table-stays-in-datagrams-behind-a-short-queue.md) have been fixed since. Neither is known to be the cause.
  [Abandoned tickets](abandoned-tickets-block-a-queue.md) do not fit: that stall needs a series of calls that give up, and only this one did.
- **Test:** Only the soak.
- **Release 0.7.0:** Its [only run](../last-checks-0.7.md#the-soak-failed) had 23,367 failures on a busy machine, so it shows nothing about this write.
