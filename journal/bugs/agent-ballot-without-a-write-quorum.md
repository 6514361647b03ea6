# An agent's ballot that could not finish delayed the others, and filled healthy disks

- **ID:** agents3-5, agents3-6. **Promises:** A6. **Status:** fixed.
- **Found by:** a model-run tester of the fix of history-4.
- **Symptom:** A proposal of 4 MB in a group without a write quorum kept another group's open for over 110 s. With three full disks, the other seven gained a copy of each failed edit every 50 s. No release had these ballots.
- **Cause:** The agent started a ballot without asking whether it could finish, and starts a batch of them only after the previous one.
- **Fix:** It first asks the members, and starts only if q are active and have space for both copies of the value.
- **Test:** `TestAgentStartsNoBallotWithoutAWriteQuorum` in internal/harness/simulation; mutation `agent-ballot-needs-no-space`. Both reproductions and their controls pass. Four of ten runs of the first stopped in their set-up, apparently because anti-entropy let the writer go on.
- **Cost:** One more round for each proposal. A quorum that is lost during a ballot still delays the next batch once.
- **Failed attempts:** None.
