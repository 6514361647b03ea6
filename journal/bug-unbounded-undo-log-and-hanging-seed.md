# Import's undo log and pending lists have no limit in bytes, and `simulate` ignored SIGTERM

- **ID:** KB34. **Promises:** S8. **Status:** partly fixed.
- **Found by:** the limits in import-review.md and targets.md.
- **Symptom:** Ten runs that replace every entry keep ten copies. A seed that hung kept `simulate` from exiting.
- **Cause:** The log is bounded by runs, and a record's pending versions by their number. A campaign waited for every seed.
- **Fix:** `simulate` abandons its seeds five seconds after a signal. The two limits in bytes are still missing.
- **Test:** `TestInterruptionEndsACampaignWhoseSeedHangs` in cmd/maskstore-harness. `TestKnownBugUndoLogHasNoLimitInBytes` in internal/admin/bulk
  shows the undo log. No test shows the pending lists.
- **Cost:** None known.
- **Failed attempts:** The log has the only copy of each replaced entry, so a limit must either refuse valid imports or break the promise that ten
  runs can be undone. Nothing was attempted for pending lists.
