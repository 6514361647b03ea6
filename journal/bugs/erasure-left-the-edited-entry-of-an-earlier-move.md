# An erasure left the edited entry of an earlier release's move

- **ID:** s2chart-8. **Promises:** ER2, ER4. **Status:** fixed.
- **Found by:** a model-run tester of import, restore and erasure.
- **Symptom:** Release 0.6.0 moved a patient whose allergy a clinician had edited. After the upgrade `erase` exited with 0, and the former chart still served that entry.
- **Cause:** `checkKeptEntries` examined only recorded departures with marked lists. That release wrote neither.
- **Fix:** It also refuses while a former list has entries, and its ledger has an open conflict about one of the patient's resources.
- **Test:** `TestErasureFindsTheEditedEntryOfAMoveWithoutADeparture`.
- **Cost:** One read of each such list.
