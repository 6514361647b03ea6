# A cookie from before the upgrade turned inspections off

- **ID:** clock5-1. **Promises:** B1, B3, F4. **Status:** fixed.
- **Found by:** a model-run tester of the fix of KB8.
- **Symptom:** After every program had been upgraded, a writer with a stopped clock still counted lost copies, and a later read returned the old value.
- **Cause:** A client asked for inspections only if its cookie named revision 4, and a cookie lasts up to 17 days.
- **Fix:** The request's flag is the highest bit of its ID, which earlier servers accept and repeat. The client always sets it.
- **Test:** `TestCookieOfAnEarlierRevisionGetsInspections` in internal/harness/simulation, and `TestRevision3AcceptsARequestForInspections`. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
