# Restored audit entries evicted the newest ones

- **ID:** clients15-1. **Promises:** H13. **Status:** fixed.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** After 70,000 reads and a `copytruncate`, a clean restart inside a second `copytruncate` lost the newest 100 entries.
- **Cause:** Since the fix of [clients12-5](full-log-at-start-disables-the-spool.md), the older entries that a start restored followed the newer ones that the log still had.
  Both the replay buffer and the spool drop their first lines, so both dropped the newest entries.
- **Fix:** A restore appends the oldest entry that the log lacks and every later entry, in the order of their times.
- **Test:** `TestRestoredEntriesEvictNoNewerEntry` and `TestLateRestoreEvictsNoEntryOfTheCurrentRun` in internal/gateway; the mutations `audit-restore-*`. The reproduction and its control lose no entry.
- **Cost:** A start whose spool has entries from before a rotation also repeats the entries since that rotation. Readers already drop repeated IDs.
- **Failed attempts:** None. Sorting the replay buffer was rejected, because it leaves the same fault in the spool.
