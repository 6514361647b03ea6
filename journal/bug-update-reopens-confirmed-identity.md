# An update of a confirmed Patient opens `other-person` again

- **ID:** tools10-3. **Promises:** docs/bulk-data.md, `--confirm-identity`. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** A new `meta.lastUpdated` is enough. The chart's changes are withheld, with exit code 6, until another confirmation.
- **Cause:** The acceptance is keyed by both digests, and `addEarlierPatients` drops the `ConfirmingRun` of a Patient that the list shows.
- **Fix:** Untried: keep it while both persons are unchanged.
- **Test:** The expected failure `TestKnownBugUpdateReopensAConfirmedIdentity` in internal/admin/bulk.
- **Failed attempts:** None.
