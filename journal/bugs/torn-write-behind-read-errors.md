# A torn write behind read errors was taken for lost data

- **ID:** 0.6 repair-7. **Promises:** S1, S10, F3. **Status:** fixed.
- **Found by:** a model-run tester of storage and repair, on real processes.
- **Symptom:** A power loss tore an unacknowledged batch, and the next start had read errors for three seconds. Every partition then became incomplete, and the group needed `recover`.
- **Cause:** The start left the unreadable segment as it was, and appended to a new one. The next opening took those batches for proof that the torn one had been synced.
- **Fix:** A segment that follows an unread end skips a number, and a batch proves nothing about a segment before such a gap. That includes the segment that an interrupted rotation was sealing.
- **Test:** `TestTornWriteBehindReadErrorsIsNoLoss`.
- **Cost:** No new field, because compaction leaves gaps too, but only after sealed segments. A directory in which cde44df9 has already appended after such an end still counts as damaged.
