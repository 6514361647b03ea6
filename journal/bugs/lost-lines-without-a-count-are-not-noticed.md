# Lost files and lines are not noticed without a count

- **ID:** 0.6 listed-5. **Promises:** that a list which lacks a source's resources is marked. **Status:** open.
- **Found by:** a model-run review of the manual's limits.
- **Symptom:** A file is missing from an export without a manifest, or a plain file without a `count` has lost whole lines. Import exits with 0, and the lists lack those resources. A complete export that would remove an entry is refused.
- **Cause:** NDJSON has no end marker. A source that never had those resources exports the same bytes, and needs the opposite result.
- **Fix:** None is possible from the input. Import would have to refuse every export without counts or gzip, although `count` is optional in the Bulk Data guide.
- **Test:** `TestKnownBugLostLineOfAnUncountedFileIsNotNoticed` in internal/admin/fhirimport is expected to fail.
- **Cost:** None.
- **Failed attempts:** Import refused every export that counts or gzip do not verify, unless it had `--allow-gap`. That refused the documented import of plain files, and failed 10 of the 11 tests in coverage_test.go. An operator whose server writes no counts would pass the flag every night, which notices no lost line and also turns off the check for skipped exports. A flag of its own would keep that check, but would notice no lost line either.
