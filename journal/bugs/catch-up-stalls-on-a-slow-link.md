# A catch-up never finished over a slow link

- **ID:** disks-6. **Promises:** F5, A1. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** No partition became active in 120 s with the agent at 4 Mbit/s or a server at 2 Mbit/s. Values of 4 MB stayed undecided at 20 Mbit/s.
- **Cause:** One request with a fixed timeout asked for all summaries, and the target's had to arrive within a second of its sources'. Reads of any size had 10 s, and the transfers of failed attempts delayed the next.
- **Fix:** Summaries come in batches that adapt to each link, and a batch that times out is repeated once. The target's own earlier summaries stand in for late ones, and slow targets share a round. Reads and Stores of large values get timeouts by size.
- **Test:** `TestSummariesPassASlowLink`, `TestTimeoutOfOneBatchDiscardsNoSummaries` and `TestLargeValuesPassASlowLinkInACatchUp` in internal/harness/simulation; mutations `summaries-in-one-request` and `large-value-has-a-fixed-timeout`. The reproduction on real processes and its control pass.
- **Cost:** Two more round trips for the first summaries of a server, and one for the size of a sampled or retried record.
- **Failed attempts:** With batches alone, each of ten targets started a round of its own. With longer timeouts for the catch-up alone, the failed reads of anti-entropy and of the samples kept the link full. While one timeout still discarded all batches, the reproduction failed in three of four runs at 117993b. With the repetition, it passed six of six.
