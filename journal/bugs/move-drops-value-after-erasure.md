# A move silently dropped values that had followed an erasure in both clusters

- **ID:** s3ops-4. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** During a move, a chart was erased in the old and then in the new cluster, and a client wrote to it in the old one. The last restore skipped that value, and exited with 0.
- **Cause:** A backup follows an erasure only if its own list has it, and the old cluster never lists the new one's.
- **Fix:** Restore names each skipped value whose erasure the backup's cluster has not executed, and exits with 1, if the backup has an earlier erasure of that target or began after this one (`SelectUnordered`).
- **Test:** `TestMoveNamesAValueThatOnlyTheNewClustersErasureSkips` in internal/admin/fhirimport.
- **Cost:** One more pass over the backup in that case. A client has to store such a value again. If only the new cluster has erased the target, the clocks decide whether the skip is named.
- **Failed attempts:** None was built. Storing the value was rejected: it may have been written between the two erasures, and only clocks could tell.
