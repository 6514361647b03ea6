# After the upgrade, `--keep-stored` of all conflicts stored another person's allergy

- **ID:** import5-1. **Promises:** I7, I11. **Status:** partly fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** It also removed the chart's own, with exit code 0.
- **Cause:** For an edited Patient of release 0.3.0, that flag confirms the identity, and a confirmation overrode the other lines.
- **Fix:** See bug-confirmation-overrides-keep-stored.md. An edit of only the name and birth date needs no confirmation, because the base's digest
  shows it.
- **Test:** `TestConfirmationRespectsKeepStored` and `TestBaseShowsThatOnlyAClientChangedThePerson` in internal/admin/bulk. The find's reproduction
  and its control pass. `TestKnownBugKeepStoredConfirmsAnEditedPatientWithoutARecordedPerson` is an expected failure.
- **Open remainder:** If a client has edited anything else in such a Patient, the flag still confirms the identity, so the other person's later
  exports enter the chart with exit code 0. That ledger has only a digest, and without the flag a client's correction could not be kept (clients4-14).
  A fix needs a separate way to confirm an identity.
- **Cost:** None known.
- **Failed attempts:** None.
