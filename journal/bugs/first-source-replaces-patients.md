# The first source replaced every patient with another person

- **ID:** import-1. **Promises:** I7, I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Another hospital's files under the first source's name exited with 0. Each chart had the new name and both people's allergies.
- **Cause:** The sample of patients was compared only on the first import, and `other-person` was looked for after the old Patient had been replaced.
- **Fix:** Every import without declared IDs compares the sample. For any source, a Patient that would replace another person is a `patient-replaced`
  conflict, which withholds the rest of that chart.
- **Test:** `TestFirstSourceCannotRenumberItsPatients` and `TestReplacedPatientIsAConflictThatWithholdsTheChart` in internal/admin/fhirimport; mutations
  `known-source-skips-patient-sample` and `patient-is-replaced-silently`. The find's reproduction and its control pass.
- **Cost:** Up to 32 more reads per import. Identifying an unknown patient, which changes both name and birth date, needs `--take-source`.
- **Failed attempts:** A refusal for a single patient was rejected, because one correction would block a whole hospital.
