# 512 stalled proposals hid those of higher partitions from the agents

- **ID:** recovery-lead-12. **Promises:** A6. **Status:** fixed.
- **Found by:** a model's reading of the code, and then a scripted simulation.
- **Symptom:** A failed conditional write stayed open while another group of its servers could finish no ballot.
- **Cause:** A server always listed its lowest 512 open proposals.
- **Fix:** While a list is full, the agent draws another first partition about once a minute.
- **Test:** `TestStalledProposalsHideNoHigherPartition` in internal/harness/simulation; mutation `proposal-lists-never-rotate`.
- **Cost:** Four bytes in the request. Beside that many stalled proposals, another one can still take several minutes.
- **Failed attempts:** None.
