# A refill is slow under overload at long round trips

- **ID:** slow-refill. **Status:** open. **Found by:** a [model-run check of the core](../independent-check-0.6-core.md).
- **Symptom:** At round trips of up to 900 ms, under overload and beside a forger, a refill of 3,000 records took 54 s once, and had copied 737 after 60 s once. Six records then failed three reads of 5 s. Without load, it took 12 to 23 s.
- **Cause:** Not traced. The copy window shrinks when the queueing delay rises by some tens of milliseconds, also if other load causes that, so it may stay near its minimum.
- **Test:** `TestRefillAtLongRoundTripsTakesAMinuteAtMostDespiteOverloadAndALiar` in internal/harness/simulation, an expected failure. It does not check reads.

The test has one agent, one partition and 2,940 records. Its refill is slower than the real one without load too:

| Further delay of a request | Refused requests | Without a liar | Beside a forger |
|---|---|---|---|
| None | None | 49 s | 58 s |
| None | 1% | 56 s | 75 s |
| Up to 200 ms | None | 73 s | 71 s |
| Up to 200 ms | 1% | 90 s | 128 s |
