# A repaired list lacks an import, and reads as complete

- **ID:** 0.6 user-9. **Promises:** that a list which lacks a source's resources is marked. **Status:** fixed.
- **Found by:** a model-run tester of a user's tasks.
- **Symptom:** A stolen workstation stored a value that was no Bundle, and the nightly import could not add an allergy. `revert` returned the older list, which read as complete.
- **Cause:** Import marked no value that was not a Bundle, and `revert` took the provenance only from the earlier version.
- **Fix:** Import marks such a value once it misses a change, and `revert` keeps the marks and the list types of the version that it replaces.
- **Test:** `TestValueThatIsNoBundleIsMarkedOnceItMissesAChange` in internal/admin/fhirimport, and `TestRevertKeepsTheMarkOfAList` in test/e2e.
- **Cost:** Reads of such a value fail until it is a Bundle again and the source has imported.
- **Failed attempts:** None.
