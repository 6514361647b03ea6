# An importer of release 0.3.0 ended an open dispute

- **ID:** import5-14. **Promises:** I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** It stored the other person and his allergies, with exit code 0.
- **Cause:** The ledger's format had not changed, and that release knows no withholding.
- **Fix:** A ledger record with a dispute or a withheld resource has format 3, which that release refuses.
- **Test:** `TestOnlyADisputeGivesAShardTheThirdFormat` in internal/admin/fhirimport; mutation `dispute-keeps-the-second-format`. The find's reproduction
  and its control pass.
- **Cost:** A return to release 0.3.0 needs those conflicts closed first.
- **Failed attempts:** None.
