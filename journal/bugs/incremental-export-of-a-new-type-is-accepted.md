# An incremental export of a type that was never imported is accepted

- **ID:** 0.6 restore-11. **Promises:** that import refuses an export after a gap. **Status:** fixed.
- **Found by:** a model-run tester of restore and import.
- **Symptom:** A source dropped `_type` from its incremental exports. The list of prescriptions had only the changed ones, and read as complete.
- **Cause:** Import assumed that the earlier exports had had all types.
- **Fix:** The source's coverage has the key `*` for the types that no export has had. Only an export without `_type` extends it, and a new type must follow it without a gap.
- **Test:** `TestNewTypeNeedsEarlierExportsOfAllTypes` in internal/admin/fhirimport.
- **Cost:** One more key in an existing map, which earlier releases keep and ignore. Their exports recorded no `_type`, so they still count as having had all types. Refusing those would stop every upgraded source at its next new type.
- **Failed attempts:** None.
