# A resolution revives an order that has moved

- **ID:** s4client-14. **Promise:** I4, I11. **Status:** open. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A new version of an omitted order was an `unknown-order` conflict. A later complete export had the order stopped, and under another patient. `--take-source` of all listed conflicts exited with 0, and stored the order in both charts, in the first as active. Without the move, it stored only the stopped version.
- **Cause:** The first list has no entry, so `recordChanges` takes the move for its own state, and only sets `IsContradicted`. That list's one conflict is the superseded version, and `mergeUnordered` ends the other versions only within one list.
- **Rule that would fix it:** The unordered versions of a resource are alternatives across all lists, and a later absence is one of them.
- **Test:** `TestTakingAllConflictsStoresAnUnorderedResourceInOneChart`, which is expected to fail.
