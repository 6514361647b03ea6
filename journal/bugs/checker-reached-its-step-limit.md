# The checker reached its step limit in a linearizable history

- **ID:** 0.6 listed-42. **Status:** fixed in the checker. No answer was wrong. **Found by:** seed 400460775 of [the simulator's campaigns](../simulation-campaigns.md).
- **Symptom:** The seed was reported as a violation after 2,000,000 steps. A search with 60,000,000 found a linearization.
- **Cause:** After a `recover` that lost every write, the search in version order failed, and the full search was too long.
- **Fix:** A search between the two allows any order of the writes, and keeps each version's reads in call order. It decided that seed in 3,497 steps.
- **Test:** The simulator's seeds use that search. The seed has had another schedule since the protocol changed.
