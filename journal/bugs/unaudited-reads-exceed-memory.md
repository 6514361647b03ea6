# Reads that wait for the audit log hold values that no limit counts

- **ID:** gateway2-8. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** With the audit disk frozen for 8.5 s and 570 reads of 125 KiB a second, the gateway took up to 672 MiB.
- **Cause:** A read waited for its entry after it had left the limit on operations, and before its value was charged to its connection.
- **Fix:** Such values share 32 MiB. A read waits for its share within its operation, so the limit on operations refuses further reads.
- **Test:** `TestBlockedAuditDiskBoundsTheValuesOfWaitingReads` in internal/gateway. The reproduction and its control pass, in one run each, with 254 and 161 MiB.
- **Cost:** During a stall of the audit disk, reads beyond these limits get 503 after 1 s instead of waiting for the timeout.
- **Failed attempts:** None.
