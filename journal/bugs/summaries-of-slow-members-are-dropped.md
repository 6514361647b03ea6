# Every round of summaries ended before the slow members that it needed

- **ID:** core8-7. **Promises:** A1, F5. **Status:** fixed.
- **Found by:** a model-run tester of the core. A scripted simulation confirmed its lead about the closing epoch.
- **Symptom:** With one lost disk and four servers behind 8 Mbit/s, a restarted group stayed out of service. With one slow member, `restore` ended no suspension,
  and beside two inactive members `cluster apply` signed no closing epoch.
- **Cause:** A round ended a second after a fixed number of replies, whatever their states.
- **Fix:** That second begins once the caller has what it needs: enough sources for a catch-up, unless the group cannot have them; enough active members for a change; every member of a suspended partition that is not ignored.
- **Test:** slow_summaries_test.go in internal/harness/simulation; a mutation for each test. Both reproductions and their controls pass.
- **Cost:** While a round depends on a slow member, its other partitions wait too. A member can prolong that by two timeouts of 3 s for each 256 partitions.
- **Failed attempts:** None.
