# `recover` offered `--ignore` for a correct server that had only restarted

- **ID:** KB3. **Promises:** T6. **Status:** fixed.
- **Found by:** an earlier model-run review; a model-run tester then showed it on real processes.
- **Symptom:** The command reported `no answer` from a running server. Ignoring it lost the last copy of a write.
- **Cause:** A listing with a new boot ID counted as silence, and so did one refused request.
- **Fix:** The listing of a restarted server counts, but the server is not activated and counts toward no write quorum. A partition that may lose writes waits for the next run, and the error says to keep the server's data. A silent server is asked again for 5 s before it is named.
- **Test:** `TestRecoverCountsTheCopiesOfAServerThatRestarts` in internal/harness/simulation; mutations `restarted-server-is-silent` and `recover-names-a-restarting-server`. The find's reproduction and its control pass, with `--accept-data-loss` added to `recover`.
- **Cost:** A run with a dead server takes 5 s longer to fail.
- **Failed attempts:** At first such a partition was recovered too. In 2 of 5,000 seeds with a lost group, the server had changed its disk, and the former one later returned with the run's epoch and a dropped version (`TestDiskThatIsAbsentForPartOfARecoveryRevivesNoVersion`).
