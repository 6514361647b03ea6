# A blocked audit disk hangs every request and `/readyz`

- **ID:** gateway-8. **Promises:** H10, H12. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** Under `fsfreeze`, nothing was answered for 25 s. After the thaw, an abandoned PUT replaced a newer value.
- **Cause:** Each request wrote the file itself, under a mutex, and a regular file has no write deadline.
- **Fix:** One goroutine does all I/O of the log. A request waits for it for one timeout, and `/readyz` for 2 s, beside its check of the cluster.
- **Test:** `TestBlockedAuditDiskRefusesRequestsInTime` in internal/gateway. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.
