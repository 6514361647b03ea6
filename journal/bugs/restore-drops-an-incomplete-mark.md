# A restore dropped the mark of an incomplete list

- **ID:** restore-mark-1, 0.6 restore-15 and 0.6 restore-5. **Status:** fixed. **Found by:** a model-run tester, on real processes.
- **Symptom:** After `restore --overwrite`, a list that lacked an allergy read as complete. Either the backup had the mark and the list had the same value without it, or import had marked the list since the backup.
- **Cause:** Restore compared only values, and wrote only the backup's provenance.
- **Fix:** A restored list has the marks of both sides, and a missing mark is a difference. A list that is stale, or is an older backup's copy, gives none of its own, because the backup shows that import has removed them.
- **Also fixed:** A restored mark of a gap that had been closed since would have stayed for good. Restore now adds the list to the binding's `MarkedKeys`, so the source's next command removes it.
- **Tests:** `restore_marks_test.go` in `internal/admin/fhirimport`
- **Two more of the kind,** found by the same tester and fixed:
  - The restore of a `Patient` alone was accepted although the cluster lacked the mark of an empty list of that chart. A marked list now counts like one with entries (`TestRestoreRefusesAPatientWithoutItsMarkedList`).
  - The FHIR API took the mark of a redacted `Patient` for a known patient. Undo and restore order only the entry after the chart's lists, so those read as empty meanwhile. Such a search now gets 409 (`TestFHIRFailureIsNeverAnEmptyResult`).
