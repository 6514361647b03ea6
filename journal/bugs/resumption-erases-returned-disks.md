# The end of a suspension let an agent erase returned disks that no recovery had read

- **ID:** tools4-1. **Promises:** T6, T8. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Four original disks returned. After a failed `recover --accept-data-loss`, or a restore, they discarded the last copies of a write.
- **Cause:** Only the suspension prevents that discard, and both commands ended it regardless.
- **Fix:** A failed `recover` ends no suspension. Nor does `restore`, while an incomplete member has records in a suspended partition.
- **Test:** `TestFailedRecoverEndsNoSuspension` and `TestRestoreWaitsForReturnedDisksButNotForEmptiedOnes` in internal/harness/simulation; mutations `failed-recover-resumes` and `restore-ignores-returned-disks`. The find's reproduction and its control pass.
- **Cost:** A liar can make the administrator end the suspension with `recover --accept-data-loss`.
- **Failed attempts:** None.
