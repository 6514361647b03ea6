# `revert` gave a moved patient's diagnosis to the chart's next patient

- **ID:** s2ops-17. **Status:** fixed for `revert`, and open for history and erasure.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A clinician's `Condition`, which a stolen workstation had removed before the move, returned beside another person.
- **Cause:** A departure covered only the lists of the source's ledger.
- **Fix:** It also records each other list that a client has written, and `revert` checks those. Withholding their history too was tried, and hid the history of the chart's own patient.
- **Test:** `TestRevertReturnsNoClientsEntryFromBeforeADeparture` in test/e2e. `TestHistoryWithholdsAClientsListFromBeforeADeparture` is the expected failure of the history. It checks the record that withholds it, and runs no archive.
- **Cost:** 69 reads for each chart that a patient leaves, and one more field of its record. Clients still read those lists' earlier values, and the patient's erasure keeps them.
