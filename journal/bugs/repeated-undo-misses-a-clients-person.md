# A repeated undo returned a patient to a chart in which a client had stored another person

- **ID:** repeated-return. **Status:** fixed. **Found by:** `TestNoSequenceOfFaultsGivesAWrongChart -first-seed 33206050 -seeds 1`.
- **Symptom:** The undo of an unbind was killed, and a client stored another `Patient` in the empty chart. The repeated undo added the first patient and its allergies.
- **Cause:** The first attempt had reserved the chart, which leaves the member's person unidentified. The repetition then had no person to compare with the client's.
- **Fix:** The comparison uses the binding's person if the member has none.
- **Test:** The seed runs by default.
