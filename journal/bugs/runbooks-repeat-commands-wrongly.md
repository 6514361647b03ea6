# The runbooks repeated unbinds and undos in ways that did not work

- **IDs:** s1chart-6 and s1chart-8. **Status:** fixed. **Found by:** a model-run tester of import and restore.
- **Symptom:** An operator repeated an unbind and its undo as typed. Both succeeded, and the patient had no allergies (s1chart-6). After lost disks, the repeated unbind was refused (s1chart-8).
- **Cause:** The repeated unbind was a new run. The undo named the old one, changed nothing, and printed "undid run". The runbooks also resolved the `restored` conflict last, although no patient can leave a chart before that.
- **Fix:** The three runbooks share [one procedure](../../docs/runbooks/backup.md#repeat-the-imports-since-a-backup). It omits undone runs, and resolves that conflict before the first unbind or move. An undo of an undone run says so, and exits with 1 if another run has followed the first undo.
- **Failed attempt:** Refusing such an undo. It must stay repeatable, because it also reverts a list that a restore has returned to the run's state.
- **Cost:** A script that repeats a finished undo after another run gets exit code 1. `--json` has the additional member `earlierUndo`.
- **Test:** `TestRepeatedUndoNamesTheRunThatFollowedIt`, `TestRepeatedUndoFailsAfterALaterRun` and `TestUnbindSucceedsOnceARestoredLedgerIsKept`.
