# A wrong clock made an archive hide reads and gaps, and delete the history

- **ID:** 0.6 archive-16. **Status:** fixed.
- **Found by:** a model-run tester of archives.
- **Symptom:** Three minutes slow, `audit` omitted a read and `revert` restored a stale value. Forty days ahead for a minute, the archive deleted its earlier values.
- **Cause:** Reads, gaps and the retention used the archive's clock, but were compared with the servers' and the administrator's times.
- **Fix:** The archive uses the median of 2b+1 members' clocks. It measures that at its start, every minute, and after a step of its own clock, during which it counts no page. A version expires only by both clocks. `audit`, `changes` and `revert` count no coverage from an archive whose time is over 35 s from the caller's. Stopping the archive while the clocks differ was rejected, because that loses values.
- **Tests:** server_clock_test.go in internal/history/archive, and `TestCoverageOnAnotherClockCountsForNothing` in internal/history.
- **Cost:** ReadJournal can ask for the server's clock. A server of release 0.6.0 ignores that, and counts as agreeing. An archive opens only once 2b+1 members of a group answer, and reads one more page of each a minute. Times that were stored earlier stay as they are.
