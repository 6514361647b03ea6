# Batch reads with too many keys crashed the gateway

- **ID:** clients12-3. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the clients and the gateway.
- **Symptom:** 16 callers sent 1.39 million empty keys each. Under a data limit of 512 MiB the gateway ran out of memory.
- **Cause:** `parseBatchKeys` decoded every key before it counted them.
- **Fix:** It counts the elements first, without storing them.
- **Test:** `TestExcessKeysAreRefusedWithoutDecoding` in internal/gateway; mutation `batch-decodes-excess-keys`. The reproduction peaks at 95 MiB.
- **Cost:** The keys are scanned more than once.
- **Failed attempts:** None.
