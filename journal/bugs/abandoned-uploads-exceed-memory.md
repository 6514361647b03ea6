# Large uploads that are abandoned in the queue crash the gateway

- **ID:** clients15-7. **Promises:** H8. **Status:** fixed for the measured load.
- **Found by:** a model-run developer, in the output of a tester's script that counted the case as passed.
- **Symptom:** 4,090 callers stalled after 40,000 bytes of an upload of 4 MiB, and then disconnected. Under `ulimit -d` of 512 MiB the gateway crashed within 8 s of that, in 5 of 5 runs.
- **Cause:** Each upload got its reservation in turn, allocated 4 MiB, and failed at once. By reading, that garbage outran the collector.
- **Fix:** An upload checks its connection before it allocates the value.
- **Test:** `TestAbandonedUploadAllocatesNoValue` in internal/gateway. The reproduction passes 5 of 5 runs, with 464 to 476 MiB mapped.
- **Cost:** One system call for an upload above 32 KiB. An upload that this check refuses has no audit entry, like one with a truncated body.
- **Failed attempts:** None.
