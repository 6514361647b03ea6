# Most of 200 concurrent `Update` calls on one record time out

- **ID:** KB24. **Promises:** C5. **Status:** open.
- **Found by:** a benchmark, recorded in [patches](patches.md).
- **Symptom:** 134 of 200 timed out at a round trip of 20 ms. In the simulator, at 2 to 30 ms, 128 do.
- **Cause:** Throughput. Each `change` needs the previous call's result, and a turn takes about six round trips. 200 turns at 20 ms are 24 s, and the default deadline is 10 s.
- **Fix:** None. Calls in different processes cannot share a turn, because only the caller can run its `change`. `Patch` exists for this, and a longer deadline also suffices.
- **Test:** `TestBurstOfUpdatesMeetsTheDefaultDeadline` in internal/harness/simulation, as an expected failure.
- **Cost:** None.
- **Failed attempts:** None.
