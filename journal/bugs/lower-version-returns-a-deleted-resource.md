# A lower versionId returns a deleted resource

- **ID:** s2import-10. The excluded case is also s2chart-6. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** Version 3 of an order is stopped, and the source deletes it. A later export has version 2, which is active. Import exits with 0, and serves it. After an omission it is a conflict. It is also served if release 0.6.0 has excluded version 3 by its status.
- **Cause:** `decideResource` in `fhirimport/plan/decide.go` keeps `VersionNumber` after an omission, but not after a deletion. `checkVersionIDs` skips a row of release 0.6.0 that has no entry.
- **Proposed rule:** Keep the number. A reused ID then needs a later `meta.lastUpdated` or a resolution.
- **Test:** `TestKnownBugLowerVersionIDReturnsADeletedResource`.
