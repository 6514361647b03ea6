# After lost disks, one stopped agent kept the cluster suspended

- **ID:** s3ops-6. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** With an erasure since the backup and one agent down, each restore wrote all records, exited with 1, and left the suspension and the command lock.
- **Cause:** Only `recover --accept-data-loss` left the archives for later.
- **Fix:** During a suspension, `RepeatErasures` falls back to logging the archives' keys. Restore ends the suspension, and then exits with 1 and asks for `erase repeat`.
- **Test:** `TestRestoreAfterLostDisksFinishesWithoutAnArchive` in internal/admin/fhirimport.
- **Cost:** An agent that hangs delays the resumption by a minute. The restore that adopts another cluster's erasures in a new cluster still needs every listed agent.
- **Failed attempts:** None was built. Always deferring was rejected, because without the archives a former chart loses more of its history.
