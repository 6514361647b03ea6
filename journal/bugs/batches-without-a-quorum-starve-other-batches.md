# Batches with one unreadable key starved the other batches

- **ID:** segments-2. **Promises:** operations without a quorum do not starve a gateway's other requests. **Status:** fixed.
- **Found by:** a model-run tester, in the [check of the gateway and access](../independent-check-gateway-and-access.md).
- **Symptom:** With 7 of 16 servers paused, a gateway received 60 batches a second that each had one key without a quorum. In two runs, batches of only readable keys then took up to 6 s and 29 s. They took at most 0.1 s when the unreadable keys were read with GET instead.
- **Cause:** A stalled read ended early only if a request waited for the read's own class of memory. But its batch also holds memory of the class `batch`, and that class ran out first.
- **Fix:** A stalled read of a batch also ends when another batch waits for memory. The allowance for stalled operations that are never ended counts the memory of their batches too, because 128 such reads could otherwise hold 68 MiB of that class.
- **Test:** `TestBatchesWithoutAQuorumDoNotStarveOtherBatches` in internal/gateway.
