# With ballots, a dry run omits a killed write that the import completes

- **ID:** fuzzer-2. **Promises:** that a dry run lists the import's changes. **Status:** open.
- **Found by:** import's fuzzer of the real commands, once in 306 seeds with 2,217 dry runs (seed 50093, at 4f6335b).
- **Symptom:** An import was killed. The next import's dry run did not list an update of the killed run, which appeared during that import. The lists were correct.
- **Cause:** From reading: `ReadOpenProposal` returns nothing in a cluster with ballots. A value that reached too few servers is invisible to a read, but the next conditional write may adopt it, depending on which servers answer first.
- **Fix:** None. Finish or undo an interrupted run before a dry run that must be exact.
- **Test:** None. It needs a write that stops at a minority of real servers.
- **Cost:** None.
- **Failed attempts:** No fix was tried.
