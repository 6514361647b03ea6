# `cluster apply` replaced working members with failed servers until no group had a write quorum

- **ID:** admin-5. **Promises:** M2, M4. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Three servers were replaced by ones whose disks were too small. Every write failed, although all ten original servers ran.
- **Cause:** A step checked only that the group kept enough sources for a catch-up, which allows b+1 incomplete members beside the joining one.
- **Fix:** A new server that reports a full or failed disk is refused. A server that has refused its copy, is silent or has failed to catch up replaces no working member of a group with at most q of them.
- **Test:** `TestChangeKeepsAWriteQuorumWhenNewMembersFail` and `TestChangeAddsNoServerWhoseDiskIsFull` in internal/harness/simulation; mutations `failed-server-replaces-a-needed-member` and `full-server-joins`. The reproduction on real processes and its control pass.
- **Cost:** Two more rounds of small requests in each step. A group that already has b failed members still lacks a write quorum for the seconds in which a working new member catches up.
- **Failed attempts:** Requiring q working members without the new one was rejected on paper: b liars could then block every change, against M5.
