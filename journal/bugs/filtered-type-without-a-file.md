# A filtered type without a file reads as empty

- **ID:** s2import-8. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** An export without `_type` selects only food allergies, and has none. Every patient then has no allergies. With `_type` the search gets 409.
- **Cause:** `getExportCoverage` in `fhirimport/coverage.go` covers the type only through `otherTypes`, whose scope has no filter.
- **Proposed rule:** Give each type that a filter names its own coverage.
- **Test:** `TestKnownBugFilteredTypeWithoutAFileReadsAsEmpty`.
