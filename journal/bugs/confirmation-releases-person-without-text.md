# A confirmation releases the changes of another person whose text the ledger has dropped

- **ID:** import6-10. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** A second person's Patient exceeds 1 MiB. Confirming a third person makes the second one's changes, with exit code 0.
- **Cause:** `recordChanges` takes an unmerged Patient without a text for the same person as its successor.
- **Fix:** In a disputed chart, an unmerged version without a text counts as another person, unless its content is the same.
- **Test:** `TestConfirmationReleasesNothingOfAPersonWhoseTextWasDropped` in internal/admin/fhirimport; mutation `dropped-person-is-not-superseded`. The
  find's reproduction and its control pass.
- **Cost:** If that version was the same person, each resource that was withheld before needs its own resolution.
- **Failed attempts:** None.
