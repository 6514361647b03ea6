# A confirmed new member gets no gap

- **ID:** s4client-10. **Promise:** FH4, I20, I23. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A new member of a `Group` was blocked, because another source spelled its name differently. It was confirmed with the blocked increment, as the manual says. Import exited with 0, and served its list without its earlier allergy. A confirmation with a later export, followed by the blocked one, did the same.
- **Cause:** `openMemberGaps` skips an unbound patient. In the confirmation, `AddGap` takes the member's gap for the `Skipped` one of the same run and export, which that export then closes. After a later confirmation, the patient no longer counts as new.
- **Fix** (see [the rule](../joining-patients.md)): A blocked patient gets a new member's gaps too, and `AddGap` lets them replace a repeatable gap of the same run. **Cost:** a `Group`'s member who was blocked during an increment that has it needs a complete export.
- **Test:** `TestConfirmedNewMemberHasAGap`.
