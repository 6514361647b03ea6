# A wrong map filled the chart of a bare Patient

- **ID:** tools12-5. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** A client stored Patients without a Bundle. An export without Patients and with a wrong map moved an allergy to another person.
- **Cause:** A Patient that was never merged has no recorded person. An unknown person differed from a list's entries, but not from a bare value.
- **Fix:** It differs from a client's bare or recorded Patient too.
- **Test:** `TestUnmergedPatientIsNotMovedToTheChartOfABarePatient` in internal/admin/fhirimport; mutation `unknown-person-matches-a-bare-patient`.
- **Cost:** A correct move of such a Patient is withheld until an export has the Patient.
- **Failed attempts:** None.
