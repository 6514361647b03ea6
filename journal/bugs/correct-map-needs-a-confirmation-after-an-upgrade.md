# A correct map needs a confirmation after imports by release 0.4.0

- **ID:** 0.6 listed-26. **Status:** open. **Found by:** a model-run tester of import.
- **Symptom:** One patient is blocked until one confirmation. That follows the undo of a rename that release 0.4.0 has imported, and the unbinding of a second person whom that release has put into the chart.
- **Cause:** That release stored no bindings, so its runs have no revision for an undo to return to. And a chart that had two persons stays disputed until an operator has looked at it.
- **Fix:** None. The conflict is the safe answer to missing evidence.
- **Test:** `TestKnownBugUndoneRenameOfAnEarlierReleaseNeedsAConfirmation` is expected to fail. `testdata/bindings/upgrades.txt` shows that one confirmation ends each case.
- **Rejected:** Taking the person from the reverted `Patient` record would let a client's edit change a binding; see [bindings](../import-bindings.md).
