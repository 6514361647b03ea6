# Writes of a busy record time out behind a short queue

- **ID:** s2write-3. **Promises:** F5, N7. **Status:** fixed. It was new since the fix of lossy-editors.
- **Found by:** a model-run tester of writers' turns.
- **Symptom:** A record has 4,000 recent request IDs. On an idle link of 2 Mbit/s with a queue of 30 KB (`tc tbf`), 15 of 18 runs of `maskstore put --request-id` with two bytes missed their 10 s.
  With cde44df9 each took about 3 s. With 2,500 IDs, at 4 Mbit/s, or with a queue of 300 KB, none failed.
- **Cause:** `recordLossLocked` ignores the loss of a message with a table until its sixth transmission (`minTableTransmissionCount`). Each repetition overflows the queue again, so the client stays in datagrams.
  A build with that constant at 0 had no failure.
- **Fix:** The loss counts at once if over a third of the reply's fragments are missing.
- **Second cause, also in cde44df9:** Each retry of a Prepare asked three members for the table again. Those copies filled the link and timed out, which left seven available members, so the first Prepare never ended.
  A Prepare that has a table of over 6 KiB now retries without asking for it (`TestPrepareThatHasALargeTableRetriesWithoutIt` in internal/protocol/register).
- **Real processes:** With one queue for both directions, on a loaded machine, 6 of 40 writes failed with cde44df9, 9 of 40 with the first fix, and 0 of 50 with both. The simulator did not show the second cause in 200 writes.
- **Test:** `TestWriteWithALargeTableLeavesDatagramsBehindAShortQueue` in internal/harness/simulation. Its nine writes took 4.9 to 7.5 s before, and 0.6 to 2.5 s after.
- **Cost:** None in four seeds of the load of `TestNoEditWithARequestIDStarvesBesidePacketLossAndLiars`: the slowest call took 4.6 s before and 4.5 s after. If the record has changed, such a retry needs one more round.
- **Failed attempts:** Without any exemption for tables, that test has timeouts again. Counting the loss once the operation is stalled raised the slowest of those calls to 8.8 s, and 2 of 11 real writes still failed.
