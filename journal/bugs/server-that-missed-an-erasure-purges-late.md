# A server that has missed an erasure purges it late

- **ID:** s2access-4. **Promises:** docs/erasure.md, by which a server that was down "catches up once it runs and has space". **Status:** fixed if repair follows within a day of the start. It remains of [0.6 listed-12](outage-skipped-a-purge.md).
- **Found by:** a model-run tester of the administrator's commands.
- **Symptom:** Two servers are off from before an erasure until a day after its deadline. Two hours after their return, they are active and their segments still have the ciphertext. `erase status` exits with 0.
- **Cause:** The first check after the start finds no released value, and so forgets the missed window. Only the catch-up releases the value, which then waits for the next window.
- **Fix:** After an outage of over a day, the missed windows stay open for an hour. They count again 1, 6 and 24 hours after the start, also for the segments to which compaction has copied values meanwhile. `PURGED` keeps the outage's start until then.
- **Tests:** `TestValueThatTheCatchUpReleasesIsDueAfterAnOutage`, `TestValueThatCompactionHasCopiedBeforeTheCatchUpIsDue` and `TestRestartBeforeTheCatchUpKeepsTheMissedWindows` in internal/storage.
- **Cost:** After such an outage, a server compacts its segments with released values up to four times instead of once. A restart within that day begins the day again.
- **Rejected:** Keeping a window open until the partitions have caught up. A server that has only missed writes stays active, and nothing tells it that repair has finished.
  Purging each value that a repair replaces: a server cannot tell a tombstone from a value, so every repair would rewrite a segment.
- **Open:** A later repair, or one of a server that ran but was cut off, waits for the next window. `TestValueThatRepairReleasesAfterOverADayIsDue` is the expected failure.
