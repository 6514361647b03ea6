# After a failed list download, `recover` advised ignoring every survivor

- **ID:** keys16-2. **Promises:** none. **Status:** fixed.
- **Found by:** a model-run tester of revocations.
- **Symptom:** The administrator's link dropped large replies. `recover` advised "give up their copies with --ignore" for all four correct survivors.
- **Cause:** [An earlier fix](recover-skips-a-slow-revocation-list.md) made a server with an unavailable revocation list a blocking server, and the command had the same advice for every blocking server.
- **Fix:** For `remote.ErrListUnavailable` it advises keeping the data, and ignoring only a server that is known to lie.
- **Test:** `TestFailedListDownloadAdvisesKeepingTheSurvivors` in cmd/maskstore.
- **Cost:** None.
- **Failed attempts:** None.
