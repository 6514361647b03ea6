# A read on a slow link discarded its first replies, and downloaded the value again

- **ID:** transport-lead-1. **Promises:** F5. **Status:** fixed.
- **Found by:** running `TestReadOnASlowLinkDownloadsFewCopies` with more seeds.
- **Symptom:** At 550 kbit/s, 12 of 440 simulated reads took the time of 10 to 14 copies, and one with another seed 39.
- **Cause:** An idle client asks for b+1 values, and gave each request 1 s. A download postpones timeouts only once two parts of one reply have arrived, which can take longer. The late replies were discarded, and each retry's copies delayed the next one.
- **Fix:** Those b+1 requests get at least 3 s, which allows for 128 KiB on the slowest supported link. While they are unanswered and no member has stated the size, a retry asks only for reports.
- **Test:** That test, now with 40 seeds for these cases; mutations `first-requests-get-no-transfer-time` and `missing-reports-allow-further-copies`. All 440 reads meet their limits. Of 2,200 more, two exceed them slightly: 10.2 copies against 10, and 6.6 against 6. It was not shown on real processes.
- **Cost:** If all b+1 requests are lost, a value of 6 to 128 KiB is requested again up to 2 s later, and a smaller one takes one more round trip.
- **Failed attempts:** Counting a large reply that arrives late and at once as a slow download gave up to 29 copies. Allowing 3 s for every request of the read on a connection gave at most 6.1, but a read then ended 3.3 s after a short outage, against the 2 s of `TestReadEndsSoonAfterAnOutageOfAnyLength`.
