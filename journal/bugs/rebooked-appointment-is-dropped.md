# A moved or rebooked Appointment was withheld, and then dropped

- **ID:** s2chart-7. **Promises:** I2, I4, I16, FH4. **Status:** fixed.
- **Found by:** a model-run tester of the changes of import, restore and erasure.
- **Symptom:** An Appointment whose doctor has only a `display` went to another patient or chart. Both lists got a conflict, and `--take-source` left it in neither.
- **Cause:** A participant of an unknown type made the version incomplete for every list, also for those that it joins.
- **Fix:** Only a list that the resource would leave gets the incomplete version. A confirmed move replaces that with its removal.
- **Test:** `TestParticipantOfAnUnknownTypeWithholdsOnlyTheRemoval`, with a kill at every write, and `TestResourceWithAParticipantOfAnUnknownTypeMovesWithItsPatient`.
- **Cost:** None.
