# A blocked former member reads as having no allergies

- **ID:** s4chart-1. **Promise:** FH4. **Status:** open. **Found by:** a model-run tester of import's comparison of persons.
- **Symptom:** A source exported a `Group`'s types separately. A member was blocked by a new name, or by a client's `Patient`, and left before the first export of allergies. After the next complete export of the Patients, which omitted it, a search of its allergies had the total 0. An unblocked former member gets 404. Release 0.6.0 has this bug too.
- **Cause:** `wasMemberInExport` (membership_evidence.go) assumes that a complete export of the Patients removes or marks each former member. The block skips that removal, and `Binding.ListIncompleteKeys` (identity/gap.go) marks no `Patient` list.
- **Rule:** A `Patient` whose removal was skipped must not count as a confirmed member.
- **Test:** `TestBlockedFormerMemberHasNoEmptyAnswer` is expected to fail.
