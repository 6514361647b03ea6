# SIGTERM beside a slow collector dropped the outcomes of acknowledged writes

- **ID:** gateway-lead-12. **Promises:** H12. **Status:** fixed.
- **Found by:** a model, by reading; reproduced on a gateway process.
- **Symptom:** The audit pipe was full, and the gateway retained the outcomes of its writes. After SIGTERM it exited with 1, and a collector that read 20 lines a second received 20 of 300.
- **Cause:** `auditLog.close` made one attempt, which gives a pipe that has been full 1 ms.
- **Fix:** It repeats the attempt until the file has accepted no line for the gateway's timeout.
- **Test:** `TestCloseWritesRetainedEntriesToASlowCollector` and `TestCloseFailsBesideAStoppedCollector` in internal/gateway; mutation `audit-close-drops-retained-entries`. The reproduction passes.
- **Cost:** The shutdown lasts until the collector has made room for the entries. A stopped collector delays it by the timeout, and still loses them.
- **Failed attempts:** None.
