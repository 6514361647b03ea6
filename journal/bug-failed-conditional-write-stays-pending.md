# A failed conditional write stays pending, and the next editor executes it

- **ID:** history-4. **Promises:** A6. **Status:** open.
- **Found by:** a model-run tester of histories.
- **Symptom:** A conditional deletion exited with 5. After 120 s the record was still readable, and the next patch deleted it.
- **Cause:** The proposal is a complete write of the accepted register, so all summaries agree and no agent looks at it. Only a later proposer finishes the ballot.
- **Fix:** None yet. An agent could finish the ballot without any secret, but must first learn which registers have a proposal without a marker.
- **Test:** `TestAgentsEndAFailedConditionalWrite` in internal/harness/simulation is expected to fail.
- **Cost:** None so far.
- **Failed attempts:** None yet.
