# An import made a missing list read as complete

- **ID:** s3client-1. **Status:** fixed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** A deleted list got 409 until another source imported one allergy. It then read as complete, and after the undo as empty.
- **Cause:** The only evidence was the record's absence.
- **Fix:** The write that replaces the absence sets a flag while resources are missing; see [the rule](../lists-without-imported-entries.md), which also has the cost.
- **Limit:** The ledgers do not know the clients' entries of the missing list, so those do not keep the flag.
- **Test:** `TestReplacedMissingListLacksEntriesUntilItHasThemAll` and `TestListThatHasLostItsImportedEntriesIsNoAnswer`.
