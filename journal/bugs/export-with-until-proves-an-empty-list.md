# An export with `_until` proves an empty list

- **ID:** s4client-7. **Promise:** FH4. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A first export had `_until`, and so lacked an old allergy that was edited after that time. Import refuses `--complete` for it, but with `--allow-gap` the search had the total 0. An increment with `_until` and a new patient did the same.
- **Cause:** `isFromBeginning` and `getProofEnd` take the export for the state at `_until`. A server that selects by `meta.lastUpdated` exports no version of a resource that has changed since.
- **Fix:** An export whose `_until` precedes its `transactionTime` extends no proof. It only lets a later export without `_until` continue from that time, and that export must be at least as new as it. See [the rule](../exported-types.md).
- **Tests:** `TestExportWithUntilProvesNoEmptyList`, `TestExportsWithUntilProveNewPatientsOnlyAfterOneWithoutIt` and `TestGapThatAnExportWithUntilFillsNeedsALaterExport`.
- **Cost:** Two fields in each stored proof. If every increment has `_until`, the empty lists of new patients fail until an export without it. A `Group` whose first export has `_until` needs a complete one.
- **Rejected:** Dropping the proof of such an export. The next increment would follow a gap, and fail the empty lists of all patients.
