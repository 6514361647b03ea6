# A patch that moves `/entry` away removes an imported entry without a conflict

- **ID:** gateway2-3. **Promises:** I9. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** After an import of an allergy and a patch that moved `/entry` to `/archived`, the next complete import exited with 0 and left the list without the allergy.
- **Cause:** The rule that treats an untested removal of all entries as blind examined only each operation's `path`.
- **Fix:** It also examines the `from` of a `move`.
- **Test:** `TestMoveOverwritesItsSource` in internal/jsonpatch. The reproduction and its control pass, in one run each.
- **Cost:** None known.
- **Failed attempts:** None.
