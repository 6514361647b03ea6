# With ballots, a dry run omits a killed write that the import completes

- **ID:** fuzzer-2. **Promises:** that a dry run lists the import's changes. **Status:** fixed.
- **Found by:** import's fuzzer of the real commands, once in 306 seeds with 2,217 dry runs (seed 50093, at 4f6335b).
- **Symptom:** An import was killed. The next import's dry run did not list an update of the killed run, which appeared during that import. The lists were correct.
- **Cause:** `ReadOpenProposal` returns nothing in a cluster with ballots. A value that reached too few servers is invisible to a read, but the next conditional write may adopt it, depending on which servers answer first. No read can predict that.
- **Fix:** The dry run decides such writes instead of predicting them. While any source has an unfinished command, it runs an empty ballot on each of import's own records that it reads, and on each list to be changed for which such a source has an intent. The killed write has then taken effect, and is listed, or it never will. An empty ballot adopts it only where a read with the same quorum would.
- **Test:** `TestDryRunAfterAKilledImportIsExact` and `TestDryRunListsAnotherSourcesPendingWrite` in internal/admin/fhirimport kill a command at each write, in a store in memory that hides that write from reads. `TestDryRunAfterAKilledImportAddsNoRecord` runs on real servers.
- **Cost:** One empty ballot for the list of sources and one for each source in every dry run. After an interruption, one for each read of a ledger shard.
- **Failed attempts:** None. An empty ballot on every list was rejected, because it makes every dry run as slow as an import. A client's own write with an unknown outcome counts as a concurrent edit, which no dry run lists.
