# A dry run omits an update that appears during the import

- **ID:** fuzzer-1. **Promises:** that a dry run lists the import's changes. **Status:** fixed.
- **Found by:** a model-run tester's fuzzer of the real commands, once, in seed 9502023 at 8de8cbe.
- **Symptom:** During an import, another source's entry changed in a list that the import wrote. Neither the dry run nor the import's counts had that update, and both exited with 0. An undo of that other source had been killed.
- **Cause:** A dry run looked for a pending conditional write only if its own source had one. A test in memory gives the same symptom from another source's killed undo. The fuzzer's run depends on timing, so its own cause remains an inference.
- **Fix:** A dry run reads the open proposal of every list that it would write, and lists the changes of one that is not its source's.
- **Test:** `TestDryRunListsAnotherSourcesPendingWrite` in internal/admin/fhirimport.
- **Cost:** A dry run has one more read for each changed list.
- **Failed attempts:** None.
