# A small PUT with a request ID times out behind another's wait for memory

- **ID:** gateway6-4. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** While large patches held the write budget, a PUT of 2 bytes got 503 behind one of 40 KiB for the same record.
- **Cause:** The larger PUT held the record's turn in the gateway while it waited for memory.
- **Fix:** A record's writes above 32 KiB have a queue of their own.
- **Test:** `TestSmallWriteDoesNotQueueBehindAWaitForMemory` in internal/gateway; mutation `write-queue-ignores-the-size`. The reproduction and its control pass.
- **Cost:** A second write that needs memory still queues behind the first, and gets 503 after half of its timeout instead of 2 minutes.
- **Failed attempts:** None.
