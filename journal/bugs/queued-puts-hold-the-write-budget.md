# Waiting PUTs of one record hold the gateway's write budget

- **ID:** gateway-lead-3. **Promises:** F5. **Status:** fixed.
- **Found by:** reading.
- **Symptom:** About 40 PUTs above 32 KiB with request IDs, on one record, blocked the gateway's other large writes.
- **Cause:** Each reserved over 4 MiB before it waited for the record's turn.
- **Fix:** They wait in [the gateway's queue](puts-with-request-ids-collapse.md) first.
- **Test:** `TestQueuedWritesDelayNoOtherRecord` in internal/gateway.
- **Cost:** A waiting write still holds its body, for up to half of its timeout, so 20 of 4 MiB delay other large uploads that long.
- **Failed attempts:** None.
