# An export with `_until` serves a partial list

- **ID:** s4gap-4. **Promise:** I20, FH8. **Status:** open. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A first export with `_until` lacked an old allergy that was edited after that time, and had the patient's other allergy. A search answered 200 with the total 1, and no warning.
- **Cause:** `applyUntil` limits only the proofs, which the FHIR API reads only for an empty result. No list is marked.
- **Rule that would fix it:** A patient who arrives in an export with `_until` has a gap until an export without it continues that one.
- **Test:** `TestKnownBugExportWithUntilServesAPartialList`, which is expected to fail.
- **Attempts:** None was built, for lack of time. Refusing such exports would stop every source that uses `_until`, and requiring `--allow-gap` would hide its skipped exports. The rule needs a new cause of gaps in the stored bindings.
