# `settle` dates evicted requests too early

- **ID:** settle-times. **Status:** fixed. It was new since cde44df9. **Found by:** a model-run tester of the write protocol, by reading. It was shown only in a unit test.
- **Symptom:** The stable candidate's last edit is a day old, and a disputed one has recent evicted requests. After `settle`, a copy of one of those applies again.
- **Cause:** `settle` took the time of that last edit for the present, and lowered all later times to it.
- **Fix:** That time only decides which requests have expired. The others all get the latest of their times.
- **Test:** `TestSettledTableRetainsEvictedRequestsThatAreNewerThanTheStableOnes` in internal/admin/recovery
- **Cost:** Some IDs stay for up to 15 more minutes.
