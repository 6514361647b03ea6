# Commands with a short timeout never fell back to TLS

- **ID:** network-24. **Promises:** N6. **Status:** fixed.
- **Found by:** a model-run tester of the network.
- **Symptom:** With saved cookies and a new firewall, 35 of 35 runs of `get --timeout 2s` failed.
- **Cause:** Each process ended before its check did, and saved nothing of it.
- **Fix:** A route for which an operation has stalled, and that has never answered this process, is saved as unproven. The next process sends a probe and dials together.
- **Test:** `TestTransportLeavesABlockedNetworkDespiteShortLivedProcesses` in internal/harness/simulation; mutation `unfinished-check-is-not-saved`. Each reproduction on real processes passes, and so does its control.
- **Cost:** The first such command still fails. After a command has failed in an outage, the next one dials its group.
- **Failed attempts:** None.
