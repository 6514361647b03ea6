# A list that lacked a withheld new allergy had no mark

- **ID:** s1client-11. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** An `unknown-order` conflict withheld a new allergy, and the search was empty.
- **Cause:** Only `out-of-date` conflicts and incomplete versions marked a list.
- **Fix:** The fix of 0.6 user-11 marks a list for every conflict that withholds a change, which includes this one.
- **Cost:** None beyond that fix.
- **Test:** `TestListIsMarkedWhileANewResourceIsWithheld`. It was written after that fix.
