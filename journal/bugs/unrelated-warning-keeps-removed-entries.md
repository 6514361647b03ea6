# An unrelated warning keeps an ended order active

- **ID:** s2import-6. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** Each export warns that `_pretty` is ignored. The source's last active order ends. The complete export exits with 0 and says nothing, and the order is served as active. Release 0.6.0 removed it.
- **Cause:** `addCompleteTypes` in `fhirimport/plan/plan.go` drops the type, and nothing reports that.
- **Proposed rule:** Refuse such an export unless `--empty-type` or `--allow-gap` decides, as for one without `_type`.
- **Test:** `TestKnownBugUnrelatedWarningKeepsARemovedEntryWithoutAMark`.
