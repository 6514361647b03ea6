# A dry run omits an update that appears during the import

- **ID:** fuzzer-1. **Promises:** that a dry run lists the import's changes. **Status:** open.
- **Found by:** a model-run tester's fuzzer of the real commands, once, in seed 9502023 at 8de8cbe.
- **Symptom:** During an import, another source's entry changed in a list that the import wrote. Neither the dry run nor the import's counts had that update, and both exited with 0. An undo of that other source had been killed.
- **Cause:** Probably, the import completed the killed undo's pending conditional write, which a dry run does not see. That is unconfirmed.
- **Fix:** None.
- **Test:** None.
- **Cost:** None.
- **Failed attempts:** No fix was tried.
