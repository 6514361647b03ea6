# A confirmed patient is blocked again ten runs later

- **ID:** s4chart-5. **Promise:** I4, I11. **Status:** fixed. **Found by:** a model-run tester of import's comparison of persons.
- **Symptom:** A client added a phone number to a `Patient`. The source corrected its name and birth date. The operator confirmed that, and kept the edited entry with `--keep-stored`. The next increments exited with 0, until run 13 opened an `identity` conflict and the allergies got 409, although no person had changed. Release 0.6.0 does not have this bug.
- **Cause:** `AttributeReplacedEntry` (identity/client_persons.go) recognizes the source's former description only by `Binding.History`, which expires with the undo log. The entry then counts as replaced by a client.
- **Fix:** A confirmation adds the person of the patient's own edited entry to `Member.Tolerated`, which does not expire. An entry that a client has replaced is part of the confirmed digest, so no unseen person is accepted.
- **Test:** `TestConfirmedPersonStaysAdmittedAfterItsRunExpires`, which also checks that a third person still blocks.
- **Cost:** A chart with a tolerated person no longer counts as having the same patients for a restore across a reassignment.
