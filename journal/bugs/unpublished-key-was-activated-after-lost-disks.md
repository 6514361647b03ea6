# `key activate` accepted an unpublished key after lost disks

- **ID:** s2ops-11. **Promises:** FL3.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After a recovery and a restore, `key activate` succeeded without `fleet publish`, and the workstations could no longer write.
- **Cause:** No backup has the record that marks a publication, and the command took its absence for a cluster that copies its secrets file.
- **Fix:** That absence counts only if the map shows no recovery that may have lost writes.
- **Test:** `TestKeyActivationNeedsAPublicationAfterARecovery` in internal/admin/provision.
- **Cost:** After such a recovery, a cluster that copies its secrets file needs `--unpublished`.
- **Failed attempts:** None was built. A file in the administrator's directory would miss the publications of earlier releases, and those since that directory's backup.
