# An undo after a recovery emptied the list of a patient who stays

- **ID:** undo-beside-later-patient. **Status:** fixed.
- **Found by:** seeds 7202503 and 7207399 of `TestNoSequenceOfFaultsGivesAWrongChart`. It was not run on real processes.
- **Symptom:** Run 1 is undone after a backup, and run 2 imports its patient again. A recovery loses the allergy list and its ledger, but not the ledger of the `Patient`. The runbook repeats the undo, and until it has repeated run 2, the patient has no allergies.
  Or only the ledger of the `Patient` is lost, and a complete export without that patient empties the lists.
- **Cause:** The ledgers of a list and of its `Patient` were from different runs, so the command removed only the entries.
- **Fix:** While the ledger awaits repeated imports, such a list is an `out-of-date` conflict, until it gets a resource or the ledger is confirmed. Beside a `Patient` without a ledger, it outlasts that confirmation.
- **Rejected:** Refusing the undo, which would keep the wrong import's entries.
- **Cost:** In that period, a command reads the `Patient` and its ledger shard again for each list that it empties.
- **Test:** Those seeds are among `failedSeeds`.
