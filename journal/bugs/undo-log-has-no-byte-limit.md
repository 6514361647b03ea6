# Import's undo log has no limit in bytes

- **ID:** KB34, import's part. **Promises:** S8, I12. **Status:** open.
- **Found by:** the limits in import-review.md.
- **Symptom:** Ten runs that replace every entry keep ten copies.
- **Cause:** The log is bounded by runs: it has the entries that the last ten replaced, and a row for each resource that they stated. A repetition
  that changes nothing adds nothing.
- **Fix:** None.
- **Test:** `TestKnownBugUndoLogHasNoLimitInBytes` and `TestRepeatedImportAddsNothingToTheUndoLog` in internal/admin/fhirimport.
- **Cost:** None known.
- **Failed attempts:** I12 lets an operator return to each of ten earlier states. If those are incompressible, as in the test, any encoding needs
  their total size, and the log is already compressed. So a lower limit must refuse valid imports or break I12. To a server the log is live data, so
  the bound of S8 on its disk holds.
