# A nameless Patient entered another person's chart without a conflict

- **ID:** import-lead-6b. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a model-run developer, while fixing import-lead-6. It was shown in a Go test, and not on real processes.
- **Symptom:** A wrong map moved Bob's Patient, which now had no name or birth date, into Alice's chart. If he had no other resource, import exited with 0.
- **Cause:** His recorded person disputed the chart, but a dispute withheld only the other lists, and `other-person` needs a name or a birth date.
- **Fix:** Such a Patient is `withheld`. `--take-source` does not add it during the dispute.
- **Test:** `TestNamelessPatientIsWithheldFromAnotherPersonsChart` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_hidden_person.go.
- **Cost:** The Patient leaves its former chart, as a named one does, and is in no chart until an export has it with the correct map or with its name.
- **Failed attempts:** None.
