# Raised clock readings keep FHIR tags from expiring

- **ID:** s4raise-4. **Status:** fixed in 0.8.0 by [held serials](../request-chunks.md#expiry). **Found by:** a model-run tester of the fix of [s4core-2](early-clock-readings-expire-request-ids.md), which has caused it.
- **Symptom:** Three servers' hosts were suspended for an hour, and a day later three others. An order from before the second suspension then made an equal one get 409, on 10 of 10 lists.
- **Cause:** A paused member's reading is raised like an early one, and each later stamp keeps that lead until the member restarts or misses a write's quorum. After the second pause, fewer than b+1 members prove the hour.
- **Why the fix stays:** This is a refusal, and s4core-2 loses writes. Raising only the readings without the committed table would miss a suspension during which nobody else writes. A raise that lasts for one stamp needs a new field. Neither was built.
- **Test:** `TestTagsExpireAfterSeparateSuspensionsOfMembers` is an expected failure.
