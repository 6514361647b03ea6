# An older backup replaced the values of a newer one

- **ID:** backup-6, and the restore half of KB11. **Promises:** X6, X7. **Status:** fixed.
- **Found by:** a model-run tester of backup, restore and upgrade.
- **Symptom:** A record changed and changed back across backups 1, 2 and 3. Restoring 1, 3 and 2 left the value of 2. After the administrator's clock
  was set back, the earlier of two backups won.
- **Cause:** An identical record kept the provenance of backup 1, and only the exports' wall clocks ordered backups.
- **Fix:** A newer backup rewrites an identical record with its own provenance. That has the source's cluster ID, the map's epoch and the record's
  slot, which order two backups of one cluster. The epoch comes first, because `recover` can lower a version. Backups of different clusters share no
  order but their clocks, and formats 1 and 2 have no epoch.
- **Test:** `TestLatestBackupWinsInEveryOrder` in internal/admin/backup; mutations `restore-keeps-an-older-provenance`, `restore-orders-by-the-clock`
  and `restore-ignores-the-epoch`.
  The reproduction of backup-6 and its control pass. The clock case ran only in the Go test.
- **Cost:** Restoring a second backup writes every record, so it takes as long as the first, which lengthens the outage of a move. A restored record
  has 64 more bytes.
- **Failed attempts:** Two designs were rejected on paper. Release 0.3.0 would take a new provenance format for a blind write, so the position is
  encoded as four marks, which it preserves. One record that names the newest restored backup is wrong after a selective or interrupted restore.
