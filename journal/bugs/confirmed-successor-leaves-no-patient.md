# Confirming a Patient with a new source ID left the chart without a Patient

- **ID:** import8-2. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** The predecessor's `patient-replaced` stayed open, and `--take-source` then emptied the list.
- **Cause:** The confirmation set the successor's base without an entry, which means a client's deletion. It was ignored on the predecessor's line.
- **Fix:** It adds the successor, and closes the predecessor's line once no successor is unresolved.
- **Test:** `TestConfirmedPatientWithANewSourceIDEntersTheChart` in internal/admin/fhirimport. The mutations are in
  internal/harness/mutation/import_recorded_person.go.
- **Cost:** The list then has both Patients, whose `other-person` needs a second confirmation.
- **Failed attempts:** None.
