# An import by release 0.3.0 makes a confirmation permanent

- **ID:** tools10-4. **Promises:** I12. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** The undo of the confirmation exits with 0, and the other person's resources keep entering the chart.
- **Cause:** A shard with only a confirmation has format 2, so that release rewrites it without `AcceptingRuns` and `ConfirmingRun`.
- **Fix:** Untried: give such a shard format 3, which that release refuses.
- **Test:** The expected failure `TestKnownBugPreviousImporterMakesAConfirmationPermanent` in internal/admin/bulk.
- **Failed attempts:** None.
