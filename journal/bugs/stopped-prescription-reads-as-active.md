# A stopped prescription reads as active during a conflict

- **ID:** 0.6 user-11 and 0.6 fhir-5. **Promises:** that a list which lacks a source's change is no answer, and that agreeing changes are no conflict. **Status:** fixed.
- **Found by:** model-run testers of a user's tasks and of the FHIR API.
- **Symptom:** After a clinician had added a note, or had made the same change as the source through the FHIR API, import withheld the source's later stop. A search for active prescriptions returned the order without a warning.
- **Cause:** No reader saw a conflict about an entry that the list had. And each FHIR update sets `meta.lastUpdated`, which counted as a differing edit.
- **Fix:** [Import marks the list, merges appended notes, and ignores that member](../withheld-changes.md).
- **Test:** withheld_changes_test.go in internal/admin/fhirimport.
- **Cost:** Reads of a list fail while it has such a conflict.
- **Failed attempts:** None.
