# A patch accepts array indexes with leading zeros

- **ID:** edits-5. **Promises:** P1, P3, P4. **Status:** fixed.
- **Found by:** a model-run tester of concurrent edits.
- **Symptom:** `remove /allergies/01` removed an element, and the second spelling bypassed the check for a test.
- **Cause:** hujson's lookup refused a leading zero only for the number 0.
- **Fix:** An index must be the canonical text of its number.
- **Test:** `TestArrayIndexHasOneSpelling` in internal/jsonpatch. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.
