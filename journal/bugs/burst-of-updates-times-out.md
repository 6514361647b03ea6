# Most of 200 concurrent `Update` calls on one record time out

- **ID:** KB24. **Promises:** C5. **Status:** fixed under ballots.
- **Found by:** a benchmark, recorded in [patches](../patches.md).
- **Symptom:** 134 of 200 timed out at a round trip of 20 ms. In the simulator, at 2 to 30 ms, 128 do.
- **Cause:** Throughput. Each `change` needs the previous call's result, and a turn takes about six round trips. 200 turns at 20 ms are 24 s, and the default deadline is 10 s.
- **Fix:** In the [queue under ballots](../queue-under-ballots.md), a turn takes one round trip and one fsync. In the simulator the 200 calls take 5.4 s, and 6.4 s beside two silent members.
- **Test:** `TestBurstsOfWritesFinishQuickly/Update` in internal/harness/simulation.
- **Cost:** None.
- **Failed attempts:** None.
