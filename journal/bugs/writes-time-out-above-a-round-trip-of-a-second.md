# Writes time out after the round trip has risen above 1 s

- **ID:** latency-rise. **Promise:** F5. **Status:** open.
- **Found by:** a rerun of the script of history-6 at a round trip of 1.5 s.
- **Symptom:** 10 of 54 PUTs of a gateway failed, all in the first 10 s after the rise. In the simulator, 8 of 10 concurrent writes fail.
- **Cause:** Each round's first requests time out after 1 s, whatever the round trip, so both rounds of a write need a retry. The retries also meet the datagram window. The fix of [s2core-3](longer-route-withholds-slots.md) changes nothing.
- **Test:** `TestWritesSucceedAfterTheRoundTripExceedsTheRequestTimeout` in internal/harness/simulation is an expected failure.
- **Attempt:** With a first timeout of 2 s the test passes. That was not kept, because a lost read then takes 2.4 s, and `TestLostReadIsRetriedSoonAfterASlowPeriod` allows 2 s.
  The timeout is also how long an overloaded server's backlog lasts, which was not measured.
  A timeout that follows the measured round trip would not help the first writes, and an uncontended Prepare gives no sample.
