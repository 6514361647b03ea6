# `settle` erased a list's import marks

- **ID:** recovery14-1. **Promises:** I4, I8. **Status:** fixed.
- **Found by:** a model-run tester of recovery.
- **Symptom:** Six disks were lost during an import, and `settle` chose the list's proposal. Later imports kept an allergy that the source had removed, or added one again that a clinician had removed, and exited with 0.
- **Cause:** In a suspended partition the source version replaced the provenance, and with it the mark of the import's write. The choice stayed in the same chain, so import concluded that its write had never happened.
- **Fix:** The source version is a suffix of the candidate's provenance, as in the fix of core12-5c.
- **Test:** `TestChoiceKeepsTheCandidatesProvenance` in internal/admin/recovery, and the mutation `settle-drops-import-marks`.
- **Cost:** A choice with about 120 marks or more has no room for both, and gets the provenance of a write that named no version.
- **Failed attempts:** None.
