# Writers that get no ticket preempt the queue

- **ID:** gateway-lead-7. **Promises:** F5, P1. **Status:** fixed.
- **Found by:** reading.
- **Symptom:** Six gateways with one certificate got 3,000 patches of one record at once, on a loaded machine. In two of six bursts, 2,973 and 2,359 got 504. With a certificate for each, all of three bursts succeeded.
- **Cause:** One certificate ID has [at most 2,048 tickets](patch-work-and-queue-share.md) of a record. Its further writers were refused, took the queue for unavailable, and ran ballots against the writer that had the turn. A full queue did the same.
- **Fix:** A server that keeps no ticket for a writer still reports the turns ahead of it, so the writer polls again. It refuses only a writer with none ahead.
- **Test:** `TestWriterWithoutATicketWaitsBehindAFullQueue` in internal/protocol/replica; mutation `full-queue-refuses-every-writer`. In the reproduction, all patches of three bursts succeed, in 2.8 to 3.5 s.
- **Cost:** Such a writer sends its patch with every poll.
- **Failed attempts:** None.
