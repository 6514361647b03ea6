# An undo restored a note that a clinician had deleted

- **ID:** s1chart-2. **Status:** fixed. **Found by:** a model-run tester of import and restore.
- **Symptom:** An import merged a change with a clinician's note, and the clinician then deleted the note. After the undo of that import the note was back, without a conflict.
- **Cause:** Without its note the entry equalled the source's version, so it counted as unedited, and the undo wrote the earlier text.
- **Fix:** The undo log says that a step has merged notes. The undo then restores only those that the entry still has. The texts alone do not suffice, because `--take-source` also removes notes, and its undo must restore them.
- **Cost:** A step has the additional field `HasMergedNotes`, which earlier releases ignore.
- **Test:** `TestUndoKeepsTheDeletionOfAMergedNote`, with a kill at every write, and `TestUndoOfTakeSourceRestoresANote`.
