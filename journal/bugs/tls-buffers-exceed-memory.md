# Small PUTs over HTTPS crash the gateway

- **ID:** clients15-6. **Promises:** H8. **Status:** fixed for the measured load.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** 2,800 HTTPS callers wrote values of 32 KiB. The gateway mapped 533 MiB, or crashed under `ulimit -d` of 512 MiB.
- **Cause:** crypto/tls reads ahead into the next record and then doubles its input buffer, to 38 KiB after one such body. No limit counts it. Evicted writes also [kept waiting](waiting-batches-exceed-memory.md).
- **Fix:** A read of the socket stops at the end of a TLS record, so the buffer holds one record.
  It is still not charged, so the margin is measured, not proven; see [clients12-lead-2](combined-limits-exceed-data-limit.md).
- **Test:** `TestHTTPSConnectionBuffersOneRecord` in internal/gateway. With both fixes, the reproduction maps 456 and 457 MiB in two runs.
- **Cost:** At least two system calls to read each TLS record. The time was not measured.
- **Failed attempts:** Rejected by reasoning: charging the buffers to the 96 MiB for headers and small values, which would lower that documented limit.
