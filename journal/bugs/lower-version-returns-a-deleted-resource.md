# A lower versionId returns a deleted resource

- **ID:** s2import-10. The excluded case is also s2chart-6. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** Version 3 of an order is stopped, and the source deletes it. A later export has version 2, which is active. Import exits with 0, and serves it. After an omission it is a conflict. It is also served if release 0.6.0 has excluded version 3 by its status.
- **Cause:** `decideResource` in `fhirimport/plan/decide.go` keeps `VersionNumber` after an omission, but not after a deletion. `checkVersionIDs` skips a row of release 0.6.0 that has no entry.
- **Fix:** Every state without a number keeps its predecessor's, also that of a Medication, and `SourceState.MayHaveEarlierNumber` compares it. A deletion raises the source's counter, so the deleted version counts as earlier too.
  A `meta.lastUpdated` overrules the number only if it follows the known state. Any date did that after an omission, which has none of its own; the date of its export now stands in.
- **Test:** `TestHighestVersionIDIsRememberedUntilAHigherOne` and `TestLowerVersionIDReturnsNoDeletedMedication`.
- **Cost:** A source that reuses an ID and restarts its counter without a later `meta.lastUpdated` gets one conflict.
