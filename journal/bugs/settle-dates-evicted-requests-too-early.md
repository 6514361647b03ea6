# `settle` dates evicted requests too early

- **IDs:** settle-times, s2core-4. **Status:** fixed. It was new since cde44df9.
- **Found by:** a model-run tester of the write protocol, by reading. A model-run tester of the core showed it on real processes, where a repeated PUT erased 1,100 edits.
- **Symptom:** The stable candidate's last edit is a day old, and a disputed one has recent evicted requests. After `settle`, a copy of one of those applies again.
- **Cause:** `settle` took the time of that last edit for the present, and lowered all later times to it.
- **Fix:** That time only decides which requests have expired. The others all get the latest of their times.
- **Tests:** `TestSettledTableRetainsEvictedRequestsThatAreNewerThanTheStableOnes` and `TestSettledTableRetainsEveryRequestOfABusyRecordThatWasIdle` in internal/admin/recovery
- **Cost:** Some IDs stay for up to 15 more minutes.
