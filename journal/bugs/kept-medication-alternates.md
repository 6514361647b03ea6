# A kept Medication alternated between two versions

- **ID:** fuzzer-4. **Status:** fixed. **Found by:** import's fuzzer of the real commands, in seed 9900138.
- **Symptom:** An import was killed before it wrote a Medication's own record, and `--keep-stored` closed the resulting `out-of-date` conflict. Each export with that Medication then gave the lists the source's version, and each new prescription or undo gave them the kept one, without a conflict.
- **Cause:** Lists take a Medication from the export if it has one, and otherwise from the own record. The resolution let those two differ for good.
- **Fix:** `--keep-stored` has no effect on that record's `out-of-date` and `unknown-history` conflicts. They stay open until the record has the source's version.
- **Test:** `TestOwnRecordOfAMedicationKeepsNoOutdatedVersion`
