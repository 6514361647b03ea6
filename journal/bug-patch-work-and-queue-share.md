# A small patch takes seconds in every proposer, and one client can fill the writers' queue

- **ID:** KB28. **Promises:** P7, R9. **Status:** partly fixed.
- **Found by:** a model-run review of the journal.
- **Symptom:** 380 doubling copies took 2.6 s, and no deadline interrupted a batch. One client can take all 4,096 tickets of a record.
- **Cause:** Each copy parsed its value into syntax trees, and a batch had no limit in time. The replica knows a request's role, but not its client.
- **Fix:** That patch takes 0.11 s on the [indexed text](bug-patch-syntax-tree-memory.md), and a proposer adds no further patch after 250 ms. The queue still has no share for each client; writers that it refuses contend with a random backoff.
- **Test:** `TestAllocationsAreASmallMultipleOfTheText` in internal/jsonpatch. The limit of 250 ms has no test. `TestOneClientCannotFillTheQueue` in internal/protocol/replica is expected to fail.
- **Cost:** None known.
- **Failed attempts:** None for the queue.
