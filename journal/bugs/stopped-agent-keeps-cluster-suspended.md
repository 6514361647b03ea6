# After lost disks, one stopped agent kept the cluster suspended

- **ID:** s3ops-6. **Status:** open. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** With an erasure since the backup and one agent down, each restore wrote all records, exited with 1, and left the suspension and the command lock.
- **Cause:** A repetition needs every archive. `recover --accept-data-loss` [now does too](recover-leaves-an-erased-value-in-a-stopped-archive.md).
- **Failed attempt:** During a suspension, `RepeatErasures` fell back to logging the archives' keys. Clients could then [read erased values from the archives](archives-serve-returned-erased-values.md), so that was undone. A fix has to change the archives' expected digest before the suspension ends.
- **Test:** `TestRestoreAfterLostDisksFinishesWithoutAnArchive` in internal/admin/fhirimport, which is expected to fail.
