# A restored value that `settle` had chosen counted as an edit

- **ID:** core15-2. **Promises:** X7. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** `settle` chose a value from an older backup. The restore of the later backup kept it as an edit, and exited with 0.
- **Cause:** A provenance describes the version with one sequence, and the choice had another. Go tests confirmed two related leads: a blind choice restarts the sequence, so a retracted edit could match the old one, and a choice lost the origin of a value of release 0.1.0.
- **Fix:** Settle and restore copy a value with one function, `merge.RebindProvenance`, which binds the origin to the new version. A client's write of such a copy of a value of release 0.1.0 counts as a legacy edit.
- **Test:** `TestChoiceHasTheCandidatesOriginUntilAClientWrites` and `TestChoiceMayHideAnEditOnlyIfTheCandidateMay` in internal/admin/recovery. The mutations are in internal/harness/mutation/losing_proposals.go.
- **Cost:** The sequence 2^64-1 in a provenance stands for a blind choice. Release 0.3.0 takes that choice for an edit, as before. The choices of earlier releases stay edits.
- **Failed attempts:** The fix of recovery14-1 kept the marks of imports, but not the origin.
