# Restore added a removed patient beside its emptied list

- **ID:** s2ops-14. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After an undo or a source's deletion, and then lost disks or an overlapping export, allergic patients had no allergies.
- **Cause:** Only a departure pass gave a list its departure time. The [marks of unproven lists](../restored-persons.md) covered the undo, but a deletion keeps the binding, which counted as a witness.
- **Fix:** Every merge that removes an entry from a chart whose `Patient` is removed sets the departure time. See [the rule](../vacated-lists.md).
- **Test:** `TestRestoreAddsNoPatientBesideAListThatItsRemovalHasEmptied`.
- **Cost:** One read of the `Patient` for each list that loses an entry. An export that overlaps the deletion of a patient scans again.
