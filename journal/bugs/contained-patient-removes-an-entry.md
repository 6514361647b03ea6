# A version with a contained patient removed its entry

- **ID:** contained-patient. **Promises:** FH4, I18. **Status:** fixed. **Found by:** a model-run tester, as a lead.
- **Symptom:** An allergy's new version had `"patient":{"reference":"#p"}`. Import removed the entry and exited with 0, and a search had the total 0.
  So it did for a subject with an unknown `type`, and for a participant that was a contained `Patient`, another server's, or a malformed reference such as `patient/7`.
- **Cause:** A resource without a chart counted as having moved, unless its reference had one of a few listed forms. [The earlier fix](participant-without-a-literal-reference-removes-an-entry.md) had added to that list.
- **Fix:** `mayHaveOtherPatients` inverts the rule. A resource leaves a list only if its subjects are literal, or if each participant is a patient of the source or is known to have another type. Otherwise the list keeps its entry, is marked, and has an `incomplete-resource` conflict.
- **Cost:** If the source has really given the resource a contained subject, an operator must pass `--take-source`.
- **Rejected:** A conflict for every resource with a contained patient. One that never had a literal subject names no chart that import could mark, and the source's own search by patient omits it too. The report counts it.
- **Test:** `TestReferenceThatNamesNoChartRemovesNoEntry`, `TestOperatorRemovesAnAllergyWithAContainedPatient`.
