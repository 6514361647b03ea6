# A small patch takes seconds in every proposer, and one client can fill the writers' queue

- **ID:** KB28. **Promises:** P7, R9. **Status:** fixed.
- **Found by:** a model-run review of the journal.
- **Symptom:** 380 doubling copies took 2.6 s, and no deadline interrupted a batch. One client can take all 4,096 tickets of a record.
- **Cause:** Each copy parsed its value into syntax trees, and a batch had no limit in time. The replica knows a request's role, but not its client.
- **Fix:** That patch takes 0.11 s on the [indexed text](patch-syntax-tree-memory.md), and a proposer adds no further patch after 250 ms. A client gets no further ticket once it holds as many of a record's tickets, or as much of the memory of all queues, as is still free.
- **Test:** `TestAllocationsAreASmallMultipleOfTheText` in internal/jsonpatch, `TestBatchTakesNoPatchAfter250Milliseconds` in internal/protocol/conditional, and `TestOneClientCannotFillTheQueue` in internal/protocol/replica.
- **Cost:** One certificate ID has at most 2,048 tickets for a record. Its further writers [wait without one](writers-beyond-the-queue-preempt-it.md).
- **Failed attempts:** None.
