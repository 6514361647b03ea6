# An export vouched for allergies that it did not have

- **ID:** s2chart-4, s2chart-11 and s2chart-12. **Promises:** FH4, I13, I19. **Status:** partly fixed.
- **Found by:** a model-run tester of the changes of import, restore and erasure.
- **Symptom:** A patient had no allergies although the only export of them was that of another Group or preceded the patient (4), was reported as `not-supported` (11), or was killed over ten runs ago (12).
- **Cause:** The check asked only whether the type had a period. It ignored the period's selection and end, the server's warnings, and the problems of expired runs.
- **Fix:** Rules 1 and 4 to 6 of [exported types](../exported-types.md). Rule 6 also keeps such a complete export from removing the type's entries.
- **Test:** `TestExportOfATypeIsAnAnswerOnlyForThePatientsThatItSelects`, `TestExportOfATypeIsNoAnswerForALaterPatient`, `TestTypeThatTheServerMayNotSupportIsNoAnswer`, `TestTypeThatTheServerMayNotSupportKeepsItsEntriesAndItsPeriod` and `TestInterruptedExportOfATypeIsNoAnswerAfterItsRunHasExpired`.
- **Cost:** More empty lists get 409, and a period has two more fields. The rule has the details and the limits.
- **Still open:** s2chart-4, in three cases with an expected-failure test each:
  - An earlier release has imported the type's export, so its period has no selection or import time: `TestKnownBugManifestOfAnEarlierReleaseCoversEveryPatient`.
  - A `Patient` without `meta.lastUpdated` is imported before an older export of the type: `TestKnownBugOlderExportCoversAPatientThatWasImportedBeforeIt`.
  - Such a `Patient` is imported after that export, but by a host whose clock is behind: `TestKnownBugOlderExportCoversALaterPatientAfterClockSkew`.
