# Text in a note made a client's reformatting an edit

- **ID:** import2-14. **Promises:** I8. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** A note with "0.50," caused a false `both-changed`.
- **Cause:** The pattern of KB12 also matched inside strings.
- **Fix:** Strings are removed first.
- **Test:** `TestAddedPrecisionIsAnEdit` in internal/admin/fhirimport; mutation `padded-number-in-a-string`. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
