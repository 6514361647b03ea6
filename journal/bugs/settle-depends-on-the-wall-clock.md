# After the clock was set back, a version that `settle` had rejected could replace the choice

- **ID:** KB11, the part in `settle`. **Promises:** T3. **Status:** fixed.
- **Found by:** an earlier model-run review, by reading.
- **Symptom:** A second choice got a lower counter than a first one that only silent members held.
- **Cause:** The counter of a choice and the sequence of a chain fence came from the wall clock.
- **Fix:** Both are at least 2^62 + 2^34 times the epoch that suspends the record ([generations](../generations.md)).
- **Test:** `TestSettleExceedsAnEarlierChoiceAfterTheClockIsSetBack` in internal/harness/simulation; mutations `choice-ignores-the-generation` and `rewrite-ignores-the-generation`.
- **Cost:** Every settled record has a counter or sequence of 19 digits.
- **Failed attempts:** None.
