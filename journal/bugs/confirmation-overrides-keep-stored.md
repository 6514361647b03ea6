# A confirmation overrode the same command's `--keep-stored`

- **ID:** import5-2. **Promises:** I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** A withheld removal was made although the operator kept the entry.
- **Cause:** A confirmed chart had no `withheld` conflict for the line to match.
- **Fix:** That line is checked first.
- **Test:** `TestConfirmationRespectsKeepStored` in internal/admin/fhirimport; mutation `confirmation-overrides-keep-stored`. The find's reproduction and
  its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
