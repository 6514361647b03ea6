# The record of a vacated list reads as empty

- **ID:** vacated-list. **Status:** open. **Found by:** `import unbind` and `import undo` on real processes, with a record read after each.
- **Symptom:** The chart has no `Patient`, and the FHIR API answers 404. A record read of its allergies gives 200 with an empty Bundle.
- **Cause:** A list without a bound patient has no verdict, and only the FHIR API requires one.
- **Why it is open:** A mark would last for ever in a chart that no source fills again. The FHIR API takes a deleted list that the `Patient` record names for a lost one, and refuses to create a resource in it.
  The fix is to delete the list and to remove its type from that record, in an order that restore and revert respect.
- **Test:** `TestKnownBugRecordOfAVacatedListReadsAsEmpty`.
