# A duplicate rejoins without a gap

- **ID:** s4client-2. **Promise:** FH4, I20. **Status:** open. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A patient with `same_as` had the chart's only allergy. It left the `Group`, and rejoined in an increment. Each import exited with 0, and the search had the total 0. It was 0 after a redaction of the duplicate too.
- **Cause:** A duplicate's `Patient` has no key, so the `Patient` list's ledger has no row from which `addRemovedMembers` or `KeepsRemovedPatient` could learn that it has left.
- **Rule that would fix it:** Record the presence and the arrival of each bound patient, whether or not a list takes its `Patient`.
- **Test:** `TestDuplicateWhoRejoinsAGroupHasAGap`, which is expected to fail.
