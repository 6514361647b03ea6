# A former member's restart makes `recover` dispute an edited record

- **ID:** core10-2. **Promises:** none of safety. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** An intact former member restarted during a suspension, so `restore` demanded another `recover`. That left a conditionally edited record undecided, in 2 of 2 runs.
- **Cause:** `markCopiesRead` cleared `hadRecordsAtOpening` only in memory. After the restart, `isUnordered` counted the lagging copy again.
- **Fix:** The metadata lists the partitions that a recovery has read without read errors. The entry ends if the directory misses a recovery, if the server joins the group again, and with the membership change.
- **Test:** `TestFormerMembersRestartDisputesNoRecord` in internal/harness/simulation.
- **Cost:** The optional metadata field `ReadPartitions`, and one manifest write on a former member for each batch of `recover`. Release 0.3.0 [refuses such metadata](rollback-erases-recovery-boundary.md).
- **Failed attempts:** None.
