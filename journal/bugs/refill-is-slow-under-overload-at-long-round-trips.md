# A refill is slow under overload at long round trips

- **ID:** slow-refill. **Status:** partly fixed. **Found by:** a [model-run check of the core](../independent-check-0.6-core.md).
- **Symptom:** At round trips of up to 900 ms, under overload and beside a forger, a refill of 3,000 records took 54 s once, and had copied 737 after 60 s once. Six records then failed three reads of 5 s. Without load, it took 12 to 23 s.
- **Causes:** One refusal by the target ended the pass, and the next one listed the partition again and began with the smallest window. That window shrank under the varying delay of other load, and could stay at its minimum.
  And a page waited only 100 ms for further listings, so records that those would have proven stable were read by vote.
- **Fix:** A refused upload is repeated twice, and a page that the target refuses once. The window's allowance and the wait for listings grow with the round trip to the nearest server, which no liar can raise. Below 25 ms, neither changes.
- **Cost:** On a long route a refill may add a quarter of a round trip to clients' requests, and a slow liar up to a second to a page.
- **Test:** `TestRefillAtLongRoundTripsTakesAMinuteAtMostDespiteOverloadAndALiar` in internal/harness/simulation, which requires 90 s, and is an expected failure for 60 s. It does not check reads. `TestWindowGrowsDespiteOtherLoadOnALongRoute`.

The test has one agent, one partition and 2,940 records. Its refill is slower than the real one without load too:

| Further delay of a request | Refused requests | Without a liar, before | After | Beside a forger, before | After |
|---|---|---|---|---|---|
| None | None | 49 s | 46 s | 58 s | 54 s |
| None | 1% | 56 s | 49 s | 75 s | 71 s |
| Up to 200 ms | None | 73 s | 61 s | 71 s | 70 s |
| Up to 200 ms | 1% | 90 s | 62 s | 128 s | 75 s |

Each figure is one simulated run. With delays of up to 199 and 201 ms, the last row had 59 and 58 s, and 74 and 69 s. In an earlier build without the change of the window, such runs took up to 173 s.

**Failed attempts:** Repeating every refused request of a target also repeated those that it gets as a source, so a lying target delayed other refills (`TestLyingTargetDelaysNoOtherCatchUp`).
Listing the next page during the copies gave 64 to 70 s in the last cell, and was removed. What remains is two slow starts, of the window and of the reads by vote, and several round trips for each page of the only partition.
