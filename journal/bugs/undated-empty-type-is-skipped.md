# An undated `--empty-type` was skipped as old

- **ID:** import-17. **Promises:** I10, I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** The order stayed, with exit code 0.
- **Cause:** Runs without files have equal fingerprints, so the second inherited the first one's date. Two pipes with equal content did the same.
- **Fix:** Without regular files, an export repeats another only if their stated times are equal.
- **Test:** `TestUndatedEmptyTypeRepeatsNoDatedOne` in internal/admin/fhirimport; mutation `undated-run-inherits-a-date`. The find's reproduction and its
  control pass.
- **Cost:** None known.
- **Failed attempts:** None.
