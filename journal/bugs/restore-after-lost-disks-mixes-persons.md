# A restore after lost disks put two persons into one chart

- **Status:** fixed, except when all three records that name the chart's person are lost (0.6 restore-8).
- **Found by:** a model-run tester of restore.
- **Symptom:** Charts were given to other persons after the backup, and one of two groups then lost its disks. After the runbook, a quarter of those charts had one person's `Patient` and the other's allergies.
- **Cause:** The only evidence of a reassignment was a time in the chart's shard, which was lost too.
- **Fix:** After a recovery, restore compares the backup with each newer survivor. It skips a chart whose `Patient` or shard has another person. If both are lost, it also skips the chart if its binding has changed, or if an import has replaced all imported entries of one of its lists.
- **Still open:** The `Patient`, the chart's shard and the former patient's ledger shard are all lost, and only lists survive in which the former person had no imported entry. Nothing then distinguishes a reassignment from a patient's first allergy.
  The chart is mixed until the unbind and the confirmation are repeated. A fix needs import to record the reassignment in each list.
- **Test:** `TestRestoreAfterLostDisksMixesNoPersons` and `TestSurvivingBindingShowsAnotherPerson` in internal/admin/fhirimport. `TestRestoreMixesNoPersonsAfterTheLossOfAllEvidence` is expected to fail.
- **Cost:** A restore after a recovery reads the file once more, and each list and ledger shard once more. It can skip a chart that has kept its person, until an import returns that chart's `Patient`.
- **Failed attempts:** None was built. Skipping every such chart with a new list was rejected: new lists are common, so it would withhold the lost allergies of many charts for each one that it protects.
