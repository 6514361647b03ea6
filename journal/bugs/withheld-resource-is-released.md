# Undoing or correcting a wrong map put the withheld resources into the other person's chart

- **ID:** import2-1. **Promises:** I7, I12. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The undo itself added the allergy, with exit code 0.
- **Cause:** The fix of KB15 stored withheld resources as soon as the dispute was gone, whatever had ended it.
- **Fix:** They are stored only if this run accepts the identity. Otherwise each stays a conflict, which either flag resolves.
- **Test:** `TestWithheldResourceWaitsForAnOperator` in internal/admin/fhirimport; mutation `withholding-ends-with-the-dispute`. The find's reproduction and
  its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
