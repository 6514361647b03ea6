# An export with a filter of Patients proved other patients' lists

- **ID:** patient-filter. **Promise:** FH4. **Status:** fixed. **Found by:** a model-run tester, as a lead.
- **Symptom:** After a complete export with `_typeFilter=Patient?active=true`, an export of only the Patients added an inactive one, who read as having no allergies. That is false if the server applies the filter to the compartments.
- **Cause:** `HashScope` ignored the filters of Patients, so the allergies counted as those of the whole server.
- **Fix:** Those filters are part of every type's scope, so [the rules of a `Group`](../group-membership.md) apply. The evidence of an earlier release gives a type without a selection that of the Patients.
- **Cost:** The other patients' empty lists need a complete export without the filter. An earlier release's expired runs do not tell a filter from a `Group`, so a `Group`'s Patients beside another type's export of the whole server may need a complete export of that type after the upgrade.
- **Test:** `TestExportWithAFilterOfPatientsCoversOnlyThosePatients`, `TestRepeatedExportWithAFilterOfPatientsCoversEachOfItsPatients`.
