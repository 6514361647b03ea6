# A deleted Patient's ID went to another person without a conflict

- **ID:** clients4-5. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of clients and import.
- **Symptom:** The new person had the former one's allergy, with exit code 0.
- **Cause:** Only a stored entry was compared.
- **Fix:** Without one, the names and birth dates in the list's rows are.
- **Test:** `TestReusedPatientIDIsAConflict` in internal/admin/fhirimport; mutation `former-patient-is-not-compared`. The find's reproduction and its
  control pass.
- **Cost:** Giving a vacated chart to another patient needs `--take-source`. A Patient that release 0.3.0 removed has left nothing to compare.
- **Failed attempts:** None.
