# Another source's disputed Patient made a swapped map pass

- **ID:** import5-3. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The chart became the other person's, with exit code 0.
- **Cause:** The fix of clients4-2 took any listed Patient as proof of identity.
- **Fix:** Only the source's own Patients count.
- **Test:** `TestSwappedMapOfAnotherSourceConfirmsNothing` in internal/admin/fhirimport. The find's reproduction and its control pass.
- **Cost:** Correcting a swapped map without an undo needs `--take-source`.
- **Failed attempts:** None.
