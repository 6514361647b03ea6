# An agent's late Activate ended the dispute of a record on returned disks

- **ID:** recovery-lead-7. **Promises:** T6, F4. **Status:** fixed.
- **Found by:** a model's reading of the code, and then a scripted simulation.
- **Symptom:** `recover` listed a record as undecided, and members without data served it as not found after the suspension.
- **Cause:** A dispute changes no boot ID, so the server accepted an Activate whose sources had answered before they had the dispute.
- **Fix:** During a recovery's suspension, only the administrator's Activate decides an incomplete undecided record. The epoch that ends the suspension voids every earlier request.
- **Test:** `TestLateActivationOfAnAgentEndsNoDispute` in internal/harness/simulation; mutation `agent-ends-a-dispute`. `TestMembersThatRefuseADisputeDecideNothing` shows that a liar or a full disk that refuses a dispute only fails the command.
- **Cost:** A member that is refilled during a suspension keeps its undecided records until the next `recover` or the end of the suspension.
- **Failed attempts:** None.
