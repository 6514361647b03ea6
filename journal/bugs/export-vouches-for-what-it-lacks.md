# An export vouched for allergies that it did not have

- **ID:** s2chart-4, s2chart-11 and s2chart-12. **Promises:** FH4, I13, I19. **Status:** fixed.
- **Found by:** a model-run tester of the changes of import, restore and erasure.
- **Symptom:** A patient had no allergies although the only export of them was that of another Group or preceded the patient (4), was reported as `not-supported` (11), or was killed over ten runs ago (12).
- **Cause:** The check asked only whether the type had a period. It ignored the period's selection and end, the server's warnings, and the problems of expired runs.
- **Fix:** An empty list needs [proof](../exported-types.md). A complete export with such a warning also removes no entries of a type without a file.
- **Test:** `TestSourceOfAnEarlierReleaseProvesOnlyWhatItHasRecorded`, `TestOlderExportCoversNoPatientThatWasImportedBeforeIt`, `TestExportOfATypeIsAnAnswerOnlyForThePatientsThatItSelects`, `TestExportOfATypeIsNoAnswerForALaterPatient`, `TestTypeThatTheServerMayNotSupportIsNoAnswer`, `TestTypeThatTheServerMayNotSupportKeepsItsEntriesAndItsPeriod` and `TestInterruptedExportOfATypeIsNoAnswerAfterItsRunHasExpired`.
- **Cost:** More empty lists get 409. The rule has the details.
- **Failed attempts:** The first fix compared the times of two imports. That failed for the manifests of earlier releases, for imports out of order and for wrong clocks. No host's clock counts now.
