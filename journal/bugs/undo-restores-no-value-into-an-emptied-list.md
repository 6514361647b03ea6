# Undo restores no replaced value into a list that a later run has emptied

- **ID:** bulk17-3. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** `--take-source` replaces a client's note, and a later run moves the only entry away. The undo of the replacement exits with 0, and leaves the empty list.
- **Cause:** `findReplacement` takes a reverted entry as the only evidence that the replacement took effect.
- **Fix:** Import never replaces a value that is no Bundle. The undo of a stored run that did so is refused.
- **Test:** `TestNoResolutionReplacesAValueThatIsNoBundle` in internal/admin/fhirimport.
- **Cost:** The operator deletes or corrects the record.
- **Failed attempts:** None for this case. The attempt for import14-6, which restored the value into any empty list, brought back a moved allergy.
