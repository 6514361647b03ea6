# Two slow or cut-off sites crashed a gateway

- **ID:** 0.6 stress-1, 0.6 stress-6. **Promise:** H8. **Status:** fixed.
- **Found by:** a model-run tester of stress and transport.
- **Symptom:** Under `ulimit -d 524288`, a gateway that wrote about 100 values of 100 KB a second ran out of memory within 30 s, if two of ten sites had links of 20 Mbit/s or were cut off.
- **Cause:** A write released its reservation at the write quorum. Its other copies stayed on connections, or waited for dials, up to 40 MiB for each server.
- **Fix:** They share [one budget](../abandoned-transfers.md), beyond which they are discarded. Both scripts then peaked at 264 MiB, and every write succeeded.
- **Tests:** `TestCopiesOfFinishedWritesShareOneBudget` and `TestTransfersInProgressAreAbortedBeyondTheBudget` in internal/coordinator/engine; `TestAbandonedRequestsLeaveTheQueueOfAConnection` and `TestAbandonedRequestsStopWaitingForAConnection` in internal/transport/client.
- **Cost:** Lagging members need more repairs.
