# Three mutations of withholding were not caught

- **ID:** import5-15. **Promises:** F11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** `maskstore-harness mutate` failed.
- **Cause:** Later rules gave their tests the right result without the mutated one.
- **Fix:** Two tests now reach only their own rule, and the third mutation removes the undo's own step.
- **Test:** The mutations `undo-forgets-withholding`, `confirmation-outlasts-its-run` and `confirmation-releases-an-earlier-dispute` are caught.
- **Cost:** None known.
- **Failed attempts:** None.
