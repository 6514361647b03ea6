# Import cannot see a misdated late export, a few lost lines, or a skipped export

- **ID:** KB14. **Promises:** I4, I10. **Status:** open.
- **Found by:** the limits in import-fails-closed.md and import-review.md.
- **Symptom:** Each leaves a wrong list with exit code 0, until the next complete export.
- **Cause:** NDJSON has no end marker and no link to the previous export, and the dates come from the source.
- **Fix:** None. bug-leftover-file-revives-resource.md and bug-upgraded-row-lacks-file-time.md fix the cases in which evidence existed.
- **Test:** `TestKnownBugLateAndMisdatedExportLooksNew`, `TestKnownBugFileThatLostALineRemovesItsEntry` and
  `TestKnownBugSkippedIncrementalExportIsUnnoticed` in internal/admin/bulk.
- **Cost:** None known.
- **Failed attempts:** Each input equals, in its bytes, flags and file times, one that must be imported: an order that was resumed, a resource that
  was removed, and a day without changes. So no rule on these inputs helps. The last two need the export's manifest as a new, required input, and its
  counts are optional. A gzip file does show truncation.
