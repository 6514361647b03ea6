# A read on a slow link discarded its first replies, and downloaded the value again

- **ID:** transport-lead-1. **Promises:** F5. **Status:** fixed.
- **Found by:** running `TestReadOnASlowLinkDownloadsFewCopies` with more seeds.
- **Symptom:** At 550 kbit/s, 12 of 440 simulated reads took the time of 10 to 14 copies, and one with another seed 39.
- **Cause:** An idle client asks for b+1 values, and gave each request 1 s. A download postpones timeouts only once two parts of one reply have arrived, which can take longer. The late replies were discarded, and each retry's copies delayed the next one.
- **Fix:** Such a read's requests get at least 3 s, if they ask for a value or use a connection. That allows for 128 KiB on the slowest supported link.
- **Test:** That test, now with 40 seeds; mutation `first-requests-get-no-transfer-time`. The 440 reads take at most 6.1 copies. It was not shown on real processes.
- **Cost:** If such a request expires in a paused server, or is lost with all its repetitions, that member is asked again up to 2 s later. Hedges, repetitions and busy clients are unchanged.
- **Failed attempts:** Counting a large reply that arrives late and at once as a slow download. Reads then took up to 29 copies.
