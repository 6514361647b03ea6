# After the upgrade, `--keep-stored` of all conflicts stored another person's allergy

- **ID:** import5-1. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** It also removed the chart's own, with exit code 0.
- **Cause:** For an edited Patient of release 0.3.0, that flag confirms the identity, and a confirmation overrode the other lines.
- **Fix:** See bug-confirmation-overrides-keep-stored.md. An edit of only the name and birth date needs no confirmation, because the base's digest
  shows it.
- **Test:** `TestConfirmationRespectsKeepStored` and `TestBaseShowsThatOnlyAClientChangedThePerson` in internal/admin/bulk. The find's reproduction
  and its control pass.
- **Cost:** For such a Patient the flag still confirms the identity, so later exports enter the chart. That ledger has only a digest, and without the
  flag a correction could not be kept.
- **Failed attempts:** None.
