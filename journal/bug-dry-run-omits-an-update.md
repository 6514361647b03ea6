# A dry run omits an update that the import then reports

- **ID:** fuzzer-1. **Promises:** that a dry run lists the import's changes. **Status:** open.
- **Found by:** a model-run tester's fuzzer of the real commands, once, in seed 9502023 at 8de8cbe.
- **Symptom:** A complete import reported an update of a list of MedicationRequests that its dry run had not listed. Both exited with 0. Another source had a killed undo in that list.
- **Cause:** Not diagnosed.
- **Fix:** None.
- **Test:** None.
- **Cost:** None.
- **Failed attempts:** No fix was tried.
