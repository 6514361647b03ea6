# An import by release 0.3.0 makes a confirmation permanent

- **ID:** tools10-4. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** The undo of the confirmation exits with 0, and the other person's resources keep entering the chart.
- **Cause:** A shard with only a confirmation had format 2, so that release rewrote it without `AcceptingRuns` and `ConfirmingRun`.
- **Fix:** Such a shard has format 3, which that release refuses.
- **Test:** `TestShardWithAConfirmationKeepsTheDisputeFormat` in internal/admin/fhirimport.
- **Cost:** Release 0.3.0 cannot import a source after a confirmation, even an undone one.
- **Failed attempts:** None.
