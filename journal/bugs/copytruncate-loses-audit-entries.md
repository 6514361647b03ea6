# `copytruncate` can lose audit entries

- **ID:** KB17 and gateway5-6. **Promises:** H13. **Status:** fixed; see the last section.
- **Found by:** a model-run review of the journal.
- **Symptom:** Entries between the copy and the truncation are lost if the gateway crashes before it notices the truncation, or if the copy takes over 30 s.
- **Cause:** The rotation destroys synced entries, whose only other copy is in the gateway's memory.
- **Fix:** The gateway syncs its recent entries to two alternating files in `state_directory` too, with their offsets. At its start it appends those that the log lacks. [A power loss](audit-entry-not-synced.md) loses none either.
  A truncation over 30 s after the copy still loses entries, and no fix exists. The gateway cannot see the copy, so any entry since the last truncation may be missing from it. If the gateway appended them all again, the file would never shrink.
- **Test:** `TestCopyAndTruncateAroundACrashLosesNoEntry` and `TestFullSpoolKeepsItsNewestEntry` in internal/gateway. The reproduction of gateway5-6 and its control pass. `TestLateTruncationLosesNoEntry` is expected to fail.
- **Cost:** A second, concurrent fsync for each group of entries. A start soon after a rename repeats entries. If `state_directory` is unwritable, the gateway warns and keeps no copy.
- **Failed attempts:** At first a restart read the two files in a fixed order, and so could drop the newest entries of a full spool. A model-run tester found that (gateway5-6).

## After 0.4.0

The gateway [rotates its own segment files](../audit-log.md#segment-files), so no other program truncates a file that it writes.
`TestLateTruncationLosesNoEntry` in internal/audit and `TestRegularAuditLogFileSelectsADirectoryBesideIt` in internal/gateway are ordinary tests. The spool and its tests are gone.
