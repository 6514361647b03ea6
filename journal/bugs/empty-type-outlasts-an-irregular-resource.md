# `--empty-type` outlasts an irregular resource

- **ID:** a lead of s4client. **Promise:** FH4. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** After `--allow-gap` had imported an allergy, the earlier `--empty-type` still proved the empty allergy lists of new patients.
- **Cause:** Only a later proof ended `IsEmptyType`, and an irregular export has none.
- **Fix:** Such an export stores a proof that extends no chain. The statement then counts as a complete export of its time, and so still covers the patients that it found.
- **Test:** `TestIrregularResourceEndsTheStatementOfAnEmptyType`.
- **Cost:** Later patients need a complete export of the type. Ending the proof of all patients was rejected: a correction does not end that of a complete export either.
