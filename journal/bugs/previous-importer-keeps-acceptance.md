# An import by release 0.3.0 made a `--keep-stored` permanent

- **ID:** tools12-3. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** The undo of the resolution exited with 0, and `patient-merged` stayed closed.
- **Cause:** The shard had format 2, so that release rewrote it without `AcceptingRuns`.
- **Fix:** A shard with an accepting run has format 3, which that release refuses.
- **Test:** `TestShardWithAnAcceptedConflictHasTheDisputeFormat` in internal/admin/fhirimport; mutation `accepted-conflict-has-the-previous-format`.
- **Cost:** Release 0.3.0 cannot import the source while the acceptance applies. An acceptance that it has made itself still cannot be undone, because it recorded no run.
- **Failed attempts:** None.
