# Corrections kept the audit pipe full after one burst

- **ID:** clients12-1. **Promises:** H12. **Status:** fixed.
- **Found by:** a model-run tester of the clients and the gateway.
- **Symptom:** A collector read 100 lines a second, and callers sent 75 GETs a second. After one burst of 1,500 GETs, every request got 503 for the remaining 140 s.
- **Cause:** The writer took the whole queue as one batch, which outlasted its requests' timeout. Each refused read then got its line and a correction, which doubled the load.
- **Fix:** For a pipe or a terminal the writer takes one request at a time. One that times out in the queue leaves it without a line.
- **Test:** `TestReadsThatTimeOutBehindASlowWriteGetNoLines` in internal/gateway; mutation `audit-pipe-gets-expired-entries`. The reproduction answers every request from 10 s on.
- **Cost:** The checks of the pipe's path and reader run for each line instead of each batch.
- **Failed attempts:** None.
