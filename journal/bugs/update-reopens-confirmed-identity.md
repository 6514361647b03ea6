# An update of a confirmed Patient opened `other-person` again

- **ID:** tools10-3. **Promises:** docs/cli.md, `--confirm-identity`. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** A new `meta.lastUpdated` was enough. The chart's changes were withheld, with exit code 6, until another confirmation.
- **Cause:** The acceptance is keyed by both digests, and `addEarlierPatients` drops the `ConfirmingRun` of a Patient that the list shows.
- **Fix:** The acceptance moves to the new digests while both Patients keep their name and birth date. It keeps its run, so an undo still ends it.
- **Test:** confirmed_update_test.go in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_recorded_person.go.
- **Cost:** None.
- **Failed attempts:** None.
