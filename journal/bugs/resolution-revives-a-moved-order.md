# A resolution revives an order that has moved

- **ID:** s4client-14. **Promise:** I4, I11. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A new version of an omitted order was an `unknown-order` conflict. A later complete export had the order stopped, and under another patient. `--take-source` of all listed conflicts exited with 0, and stored the order in both charts, in the first as active. Without the move, it stored only the stopped version.
- **Cause:** The first list has no entry, so `recordChanges` takes the move for its own state, and only sets `IsContradicted`. That list's one conflict is the superseded version, and `mergeUnordered` ends the other versions only within one list.
- **Fix:** `addLaterAbsence` makes a later move, omission or deletion a statement of its own, if the list has an open version of an earlier export. It is the newest alternative, so taking all conflicts takes it. An omission had the same fault.
- **Test:** `TestTakingAllConflictsStoresAnUnorderedResourceInOneChart`.
- **Cost:** One more conflict for such a list. An operator who takes only the earlier version's line still gets that version.
