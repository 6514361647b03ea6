# The undo of a change revoked workstations that predated it

- **ID:** 0.6 cluster-8. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After an interrupted addition of a clinic's first server, the old inventory revoked the clinic permanently.
- **Cause:** The command took the unfinished change's target for the former membership.
- **Fix:** Only a site that had a server before the unfinished change is revoked. For another one, the command prints the `cert revoke` to run.
- **Test:** `TestUndoRevokesNoSiteThatOnlyTheUnfinishedChangeHad`
- **Cost:** None.
