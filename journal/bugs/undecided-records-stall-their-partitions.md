# Undecided records kept the other records of their partitions out of service

- **ID:** admin-7. **Promises:** T1, F6. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After a power loss with 200 interrupted writes, two silent members and a lost disk, untouched records were unavailable for over 100 s.
- **Cause:** A partition waited for a read of each such record. Each took its whole timeout, and they ran nearly one at a time.
- **Fix:** The catch-up counts exclusions in the listings, and activates the partition without reading the records that no read could decide. Each later pass lists them again, and reads six of them.
- **Test:** `TestUndecidableRecordsDoNotDelayTheirPartition` in internal/harness/simulation; mutation `partition-waits-for-undecidable-records`. The reproduction on real processes and its control pass.
- **Cost:** A record can be undecided for one pass if a member's listing is over a second late.
- **Failed attempts:** A scan that ended at x replies took decidable records for undecidable, so it now waits for more. Probing with regular reads of small values was dropped, because they end without a result after a retry.
