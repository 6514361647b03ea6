# A client edits an imported Patient into another person

- **ID:** edited-patient. **Promise:** I21. **Status:** fixed, except for the limit below, which has no expected-failure test. **Found by:** a model-run tester of import, as a lead.
- **Symptom:** A client gave a chart's imported `Patient` another name and birth date, and kept its `fullUrl`. Later imports added the former person's allergies to that chart, and exited with 0. The same `Patient` without that `fullUrl` opened a conflict.
- **Cause:** Import took every edit of an admitted patient's entry for a correction, and compared only the entries without a source.
- **Fix:** In a list that a client has written, an imported entry that shares neither a name nor the birth date with its source's person counts as a client's `Patient`. It blocks every source of the chart, and a confirmation covers only that description.
  An entry is exempt if it has the description that awaits its confirmation, or one from a run that can still be undone, because a confirmed change may not have reached the list yet.
- **Limit:** An edit of only the name or only the birth date stays a correction, and so does any edit if the source has stated only one of them. An edit into a twin writes the same bytes as the correction of a given name.
- **Rejected:** Blocking at every contradiction, as for a source's change. Each corrected spelling would make the chart's changed lists unreadable until an operator has confirmed it.
- **Cost:** A client's correction of both members needs one confirmation for each source. There is no further read.
- **Tests:** `TestPatientEditedIntoAnotherPersonBlocksEverySource`, `TestCorrectedNameOrBirthDateBlocksNoImport` and `TestEditedListNeedsOneConfirmationOfTheSourcesNewPerson`.
- **Since 0.8.0:** Such a write is refused unless the client [declares a correction](../fixed-person.md).
