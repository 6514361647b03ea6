# A client's wall clock expires request IDs and orders patches

- **ID:** 0.6 core-1, 0.6 core-2, 0.6 core-6, 0.6 core-10, 0.6 listed-6. **Promises:** C6, C8, C9, P1, RQ4, F4. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** With one gateway 16 minutes off, a repeated PUT erased four edits, and other clients' patches ended with an unknown outcome. A clock a year ahead filled a record's table for a year. With one 2 s behind, a failed patch erased a later acknowledged one.
- **Cause:** Each writer dated and expired the table's entries by its own clock, and ordered a batch by its callers' clocks.
- **Fix:** [Both come from the servers' clocks](../server-clocks.md). A writer also lowers times that are over 15 minutes ahead. `settle` takes its time from the stable candidate's table.
- **Test:** those in internal/protocol/proposer/clocks_test.go, and `TestSettledTableIgnoresTheAdministratorsClock` in internal/admin/recovery. The simulator's callers have clocks that are years apart, its liars report false clocks, and its checker tests the order within each batch.
- **Cost:** No round trip. A reply to a Prepare has 17 more bytes, and a patch's announcement about 100, so a batch holds about 250 small patches instead of about 400. Until the servers are upgraded, a client uses its own clock, and a batch has two patches. Patches of old and new clients share no batch.
- **What remains:** `settle` uses the administrator's clock only if no stable candidate has an entry.
- **Failed attempts:** A new request bit, and clocks in every reply to a Query. Old servers would have refused that bit, and each plain write would have paid for readings that it does not use.
