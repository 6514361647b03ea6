# A failed conditional write stayed pending, and the next editor executed it

- **ID:** history-4. **Promises:** A6. **Status:** fixed.
- **Found by:** a model-run tester of histories.
- **Symptom:** A conditional deletion exited with 5. After 120 s the record was still readable, and the next patch deleted it.
- **Cause:** The proposal is a complete write of the accepted register, so all summaries agreed and no agent looked at it. Only a later proposer finished the ballot.
- **Fix:** A Status reply lists the accepted registers whose highest version proposes their record's next slot. Once b+1 members have listed one for 30 s, an agent runs the clients' own ballot without a value. Servers exempt agents from suspensions, so the agent checks them itself and reads under one map.
- **Test:** internal/harness/simulation/open_proposal_test.go; five mutations in internal/harness/mutation/open_proposals.go. The seeds run the rule too.
- **Cost:** One more field in wire revision 4, and a set entry on each server for each proposal without a marker.
- **Failed attempts:** None.
