# `apply` stalled before it reached the full disks that it should replace

- **ID:** agents3-4. **Promises:** M4, M5. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for repair agents and the operator's tools.
- **Symptom:** The last three of ten servers had full disks and lacked one failed put. Replacing all ten stayed in epoch 4.
- **Cause:** Each step removed one of the seven holders, and the full disks refused the write-back that a new member needs.
- **Fix:** Before each step, `apply` asks the departing servers for their status. Those with a full or failed disk leave before the healthy ones.
- **Test:** `TestChangeReplacesFullDisksFirst` in internal/harness/simulation; mutation `full-disks-leave-last`. The reproduction and its control pass.
- **Cost:** One round of Status requests for each step while several servers depart, which takes up to 3 s if one is silent. The order of the steps can differ from the printed plan.
- **Failed attempts:** None.
