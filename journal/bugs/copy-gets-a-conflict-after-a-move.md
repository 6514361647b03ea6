# After a move, the copy of a successful conditional write gets a conflict

- **ID:** s3write-2. **Promises:** C2, C8, RQ2. **Status:** fixed. cde44df9 has it too.
- **Found by:** a model-run tester of the fixes of request IDs.
- **Symptom:** `put --if-version V --request-id first` succeeds, and the cluster moves to other secrets. The copy exits with 6, which means that it had no effect, although the record has its value.
  So do `--if-absent` and HTTP writes with one `If-Match`. A caller that then reads and edits again makes its change twice.
- **Cause:** The copy has another stored ID, and `findResultOfID` ignores the wildcard for an anchored request. The horizon does not stop it, and `findResult` calls `mayBeLost` only after a recovery.
- **Fix:** Restore adds an entry with the ID 2^64−1, which only clients of cde44df9 evict. Beside it, a request with an ID gets a conflict only if the record shows that its expected version is of this cluster.
- **Rejected:** A higher horizon. Positions restart in the new cluster, so an old version can be above it.
- **Cost:** One entry for each moved record that had requests. On such a record, [some conflicts become unknown outcomes](moved-record-gives-no-conflict.md).
- **Tests:** `TestCopyOfAConditionalWriteGetsNoConflictAfterAMove` in internal/admin/backup, and `TestMoveOutlastsEvictions` in internal/protocol/requesttable.
