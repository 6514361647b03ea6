# An export with `_until` proves an empty list

- **ID:** s4client-7. **Promise:** FH4. **Status:** open. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A first export had `_until`, and so lacked an old allergy that was edited after that time. Import refuses `--complete` for it, but with `--allow-gap` the search had the total 0. An increment with `_until` and a new patient did the same.
- **Cause:** `isFromBeginning` and `getProofEnd` take the export for the state at `_until`. A server that selects by `meta.lastUpdated` exports no version of a resource that has changed since.
- **Rule that would fix it:** A chain of proofs counts only up to its last export without `_until`.
- **Test:** `TestExportWithUntilProvesNoEmptyList`, which is expected to fail.
