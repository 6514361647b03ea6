# `revert` gave a moved patient's diagnosis to the chart's next patient

- **ID:** s2ops-17. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A clinician's `Condition`, which a stolen workstation had removed before the move, returned beside another person.
- **Cause:** A departure covered only the lists of the source's ledger.
- **Fix:** It also records each other list of the chart. History withholds, and `revert` refuses, those earlier values that a client has contributed to. If an archive has such a value, the patient's erasure destroys that list's values from before the departure.
- **Failed attempt:** Withholding all earlier values of those lists hid the imported history of the chart's own patient.
- **Test:** `TestRevertReturnsNoClientsEntryFromBeforeADeparture` and `TestHistoryAndErasureCoverAClientsListFromBeforeADeparture` in test/e2e, and `TestHistoryWithholdsAClientsListFromBeforeADeparture`.
- **Cost:** 69 reads for each chart that a patient leaves, and one more field of its record. Nothing says which person a client's value is about, so those about the chart's own patient are withheld and destroyed too. An erasure asks the archives for each such list.
