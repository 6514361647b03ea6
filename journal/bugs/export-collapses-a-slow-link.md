# An export from a healthy cluster failed on a link of 10 Mbit/s

- **ID:** backup-13. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of backup, restore and upgrade.
- **Symptom:** An export of 8 MB failed after 65 s and 81 MB received, with `too few sources replied`.
- **Cause:** The pool kept 1,536 reads in flight whatever their latency. The link's queue dropped most replies, and the retries starved the listings.
- **Fix:** Import, export and restore share a congestion window. It starts at 16 tasks, grows while reads are fast, and halves when one takes 200 ms
  more than twice the fastest. A window uses one coordinator for each 256 tasks.
- **Test:** `TestConcurrencyAdaptsToTheLink` in internal/admin/fhirimport; mutation `window-ignores-slow-reads`. The reproduction took 15 s and 18 MB in two
  runs.
  Its control passes.
- **Cost:** In two alternated runs of `scripts/measure-bulk 30000` on a loaded machine, before the limit on coordinators, imports took 10.2 and 13.4 s
  against 13.1 and 15.8 s, exports 3.2 and 5.5 s against 3.3 and 4.0 s, and restores 5.6 and 7.1 s against 5.8 and 5.7 s.
- **Failed attempts:** Adding one task for each fast read and removing 16 for each slow one overshot: the test lost 11,305 replies in 20,000 reads.
  With a small window spread over all six coordinators, the reproduction took 40 s and 49 MB.
