# A restored list lost a resolution, and no conflict was open

- **ID:** import-19. **Promises:** I4, I11. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** After the runbook "Undo wrong writes", a stopped order was active, and the repeated `--take-source` exited with 0.
- **Cause:** Import visited only the lists whose ledger showed a difference, and a restore leaves the ledger as it is.
- **Fix:** Import also visits each list that a resolution names.
- **Test:** `TestRestoredListTakesAResolutionAgain` in internal/admin/bulk; mutation `resolution-skips-its-list`. The find's reproduction and its
  control pass.
- **Cost:** The ledger drops a text once it is merged, so the repeated `--take-source` needs the export's files.
- **Failed attempts:** None.
