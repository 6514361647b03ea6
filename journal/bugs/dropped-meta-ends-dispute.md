# A client that dropped `meta` ended the conflicts of a swapped map

- **ID:** clients4-7. **Promises:** I7, I8, I11. **Status:** fixed.
- **Found by:** a model-run tester of clients and import.
- **Symptom:** The next export swapped the two people, with exit code 0.
- **Cause:** The open conflict was recognized by the entry's exact digest.
- **Fix:** See bugs/undone-confirmation-swaps-patients.md. Where the ledger lacks the text, only the source's digest must match.
- **Test:** `TestSwappedMapChangesNoChartWithoutAConfirmation` in internal/admin/fhirimport. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
