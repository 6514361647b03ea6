# Import cannot see a misdated late export, a few lost lines, or a skipped export

- **ID:** KB14. **Promises:** I4, I10. **Status:** fixed for lost lines and skipped exports. The misdated export is a limit; see fault-model-limits.md.
- **Found by:** the limits in import-fails-closed.md and import-review.md.
- **Symptom:** Each leaves a wrong list with exit code 0, until the next complete export.
- **Cause:** NDJSON has no end marker and no link to the previous export, and the dates come from the source.
- **Fix:** Import checks the counts and periods of the manifest, and refuses an export without that evidence; see import-manifest.md.
  bugs/leftover-file-revives-resource.md and bugs/upgraded-row-lacks-file-time.md fix the cases in which evidence existed.
- **Second fix:** A reviewer proposed a conflict for an exact return to an earlier state. That would miss an old export which was never imported, and without `meta` it
  would stop every resumed order. What tells an old version from a resumed one is `meta.versionId`. So a change whose version is a lower integer than the entry's is now
  `unknown-order`, unless its `meta.lastUpdated` is later, as after a source's migration (merge/version_ids.go; `TestLowerVersionIDOfALaterExportIsAConflict`).
  A source whose version IDs are unordered integers, and which has no `meta.lastUpdated`, gets false conflicts. [The ledger](lower-version-reactivates-a-stopped-order.md) now has that integer.
- **Test:** `TestKnownBugLateAndMisdatedExportLooksNew`, `TestFileThatLostALineRemovesNoEntry` and
  `TestExportAfterASkippedOneIsRefused` in internal/admin/fhirimport.
- **Cost:** Scheduled imports need `--manifest` or `--since`.
- **Failed attempts:** Each input equals, in its bytes, flags and file times, one that the manual says is imported: a resumed order, a removed
  resource, and a day without changes. So a refusal or a conflict would have to cover every update, every omission and every incremental export. The
  last two could be told apart only with a new, required input: the counts of the export's manifest, which are optional, and its `_since`. A gzip file
  does show truncation.
