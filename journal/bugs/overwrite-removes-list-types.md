# `restore --overwrite` removed a Patient's list types

- **Status:** fixed (s1chart-7).
- **Found by:** a model-run tester of charts.
- **Symptom:** A client deleted an allergy list that was imported after the backup, and edited the `Patient`. After `restore --overwrite`, the search answered 200 without allergies instead of 409.
- **Cause:** Restore kept the incomplete marks of the record that it replaced, but not its [list types](../list-types.md).
- **Fix:** Every write of restore keeps them.
- **Test:** `TestOverwriteKeepsTheListTypesOfAPatient` in internal/admin/fhirimport.
- **Cost:** None.
