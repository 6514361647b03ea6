# A record that a move has skipped gives a copy a false conflict

- **ID:** s4gate-2. **Promises:** RQ2, C2. **Status:** fixed. It remains of [s3write-2](copy-gets-a-conflict-after-a-move.md), and release 0.6.0 has it too.
- **Found by:** a model-run tester of erasure, revocation and moves, on real processes.
- **Symptom:** After a move, a request with `--if-version` added a dose, and another removed it. `restore --overwrite` moved back to the old cluster, whose record needed no change. A copy of the first request exited with 6. With another value, it exited with 5.
- **Cause:** For a skipped record, `RetainUnknownRequests` adds the move's mark to the evicted requests. `HasMoved` searches only the entries, and an anchored request ignores the evicted ones.
- **Fix:** Every restore under other secrets leaves the mark as an entry, whether it writes the value or skips it.
- **Test:** `TestCopyGetsNoConflictOnARecordThatAMoveHasSkipped` in internal/admin/backup.
- **Cost:** A skipped record now has [the unknown outcomes of a moved one](moved-record-gives-no-conflict.md).
