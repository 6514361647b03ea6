# A confirmation joined a patient that the ledger lacks

- **ID:** unrecorded-stranger. **Status:** fixed.
- **Found by:** seed 7200619 of `TestNoSequenceOfFaultsGivesAWrongChart`. It was not run on real processes.
- **Symptom:** A chart changes its person, and a recovery loses its bindings but not its `Patient`. The confirmation of the backup's patient stored that patient's allergies beside the other person.
- **Cause:** Admission reads the lists only for the chart's members, and a confirmation's digest omits the source's own entries. The other patient was no member.
- **Fix:** Import refuses a confirmation while the chart's `Patient` has a contradicting entry of the same source that belongs to no member.
- **Cost:** No further read.
- **Test:** `TestConfirmationJoinsNoPatientThatTheLedgerLacks`, and that seed.
