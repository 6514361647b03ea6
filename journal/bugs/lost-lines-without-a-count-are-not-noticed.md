# Lost files and lines are not noticed without a count

- **ID:** 0.6 listed-5. **Promises:** that a list which lacks a source's resources is marked. **Status:** open.
- **Found by:** a model-run review of the manual's limits.
- **Symptom:** A file is missing from an export without a manifest, or a plain file without a `count` has lost whole lines. Import exits with 0, and the lists lack those resources. A complete export that would remove an entry is refused.
- **Cause:** NDJSON has no end marker. A source that never had those resources exports the same bytes, and needs the opposite result.
- **Fix:** None is possible from the input. Import would have to refuse every export without counts or gzip, although `count` is optional in the Bulk Data guide.
- **Test:** `TestKnownBugLostLineOfAnUncountedFileIsNotNoticed` in internal/admin/fhirimport is expected to fail.
- **Cost:** None.
- **Failed attempts:** None in code.
