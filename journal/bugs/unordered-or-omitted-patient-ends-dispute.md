# An unordered or omitted Patient admitted another person's resources

- **ID:** import8-8. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** The allergy entered after a client blanked its Patient, after the source's nameless Patient, or after an export omitted the disputed
  one.
- **Cause:** Only a merged and present Patient was always compared with the others, and recorded them.
- **Fix:** Unordered versions are compared and recorded too. A removed Patient keeps its unconfirmed `OtherPatients`, and is an incoming person while
  the map has it.
- **Test:** `TestUnorderedOrOmittedPatientStaysDisputed` in internal/admin/fhirimport. The mutations are in
  internal/harness/mutation/import_recorded_person.go.
- **Cost:** After such a removal, the source's changes of that chart are withheld in each export that has no Patient for it.
- **Failed attempts:** None.
