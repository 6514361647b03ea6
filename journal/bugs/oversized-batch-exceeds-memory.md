# Batch reads with too many keys crashed the gateway

- **ID:** clients12-3. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the clients and the gateway.
- **Symptom:** 16 callers sent 1.39 million empty keys each. Under a data limit of 512 MiB the gateway ran out of memory.
- **Cause:** `parseBatchKeys` decoded every key before it counted them. Two similar faults: decoding 4 MiB of invalid UTF-8 allocated 40 to 90 MiB for a reservation of 8,
  and the result for an overlong key was encoded in one buffer, of up to six times the key.
- **Fix:** It counts the elements first, without storing them, and refuses invalid UTF-8 before it decodes. A result's key is encoded in chunks.
- **Test:** `TestExcessKeysAreRefusedWithoutDecoding`, `TestInvalidUTF8IsRefusedWithoutDecoding` and `TestBatchResultDoesNotBufferALongKey` in internal/gateway; the mutations `batch-decodes-*` and `batch-buffers-a-long-key`. The reproduction peaks at 95 MiB.
- **Cost:** The keys are scanned more than once. Invalid UTF-8 in a member other than `keys` gets 400 too.
- **Failed attempts:** None.
