# Transient read errors on returned disks let an agent erase the last copies

- **ID:** recovery6-1. **Promises:** T6. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** `recover` found nothing to do, `restore` ended the suspension, and clients read the backup's older value.
- **Cause:** Only readable records protected a suspended partition. An unreadable one looked empty, and its activation made the discards final.
- **Fix:** Read errors protect it too. Its summary counts at least one record, so `restore` names the server.
- **Test:** `TestUnreadableCopiesOnReturnedDisksAwaitARecovery` in internal/harness/simulation; mutations `unreadable-copies-are-unprotected` and `summary-omits-unreadable-copies`. The find's reproduction and its control pass.
- **Cost:** Permanent read errors during a suspension need `recover --discard-unreadable`.
- **Failed attempts:** None.
