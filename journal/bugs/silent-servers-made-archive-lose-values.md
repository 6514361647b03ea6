# Silent servers and liars made a running archive lose most values

- **ID:** 0.6 archive-17, 0.6 archive-10. **Status:** fixed.
- **Found by:** a model-run tester of archives.
- **Symptom:** Beside one paused server, a restarted archive lacked 3,177 of 3,676 later values. Beside two liars that reported first and ignored each Fetch, it lacked 6,867 of 9,438.
- **Cause:** A fetch held one of 256 workers until every member had answered, and always asked the first reporters first. New values then waited beyond the servers' 5 s.
- **Fix:** A worker is free once n-q+b+1 members lack the value, because no write quorum can then have it. The remaining members are asked without a worker. Members are asked in the order of their latest delay, which only a delivery or the end of a minute lowers.
- **Tests:** `TestSilentMemberDelaysNoFetchOfAValueThatIsGone` and `TestReportersThatIgnoreFetchesAreAskedLast` in internal/history/archive.
- **Cost:** While 1,024 such late fetches run, a further value that only a few slow members have is dropped. No acknowledged write has such a value.
