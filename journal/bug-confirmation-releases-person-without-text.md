# A confirmation releases the changes of another person whose text the ledger has dropped

- **ID:** import6-10. **Promises:** I7, I11. **Status:** open.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** A second person's Patient exceeds 1 MiB. Confirming a third person makes the second one's changes, with exit code 0.
- **Cause:** `recordChanges` takes an unmerged Patient without a text for the same person as its successor.
- **Fix:** None yet.
- **Test:** `TestKnownBugConfirmationReleasesNothingOfAPersonWhoseTextWasDropped` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.
