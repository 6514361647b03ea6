# A blocked former member reads as having no allergies

- **ID:** s4chart-1. **Promise:** FH4. **Status:** fixed. **Found by:** a model-run tester of import's comparison of persons.
- **Symptom:** A source exported a `Group`'s types separately. A member was blocked by a new name, or by a client's `Patient`, and left before the first export of allergies. After the next complete export of the Patients, which omitted it, a search of its allergies had the total 0. An unblocked former member gets 404. Release 0.6.0 has this bug too.
- **Cause:** `wasMemberInExport` (membership_evidence.go) assumes that a complete export of the Patients removes or marks each former member. The block skips that removal, and `Binding.ListIncompleteKeys` (identity/gap.go) marks no `Patient` list.
- **Fix:** The skipped removal of a `Patient` by a `Group`'s complete export opens a gap with the cause `SkippedOmission`, which marks the `Patient` list. A patient who is claimed again while that gap is open counts as returning.
- **Test:** `TestBlockedFormerMemberHasNoEmptyAnswer`.
- **Cost:** That `Patient` is unreadable until the gap closes. Its ledger shard has format 5 meanwhile, because release 0.6.0 would clear the mark.
- **Failed attempt:** The mark alone left the false empty answer after the patient's return, because its `Patient` had never been removed.
