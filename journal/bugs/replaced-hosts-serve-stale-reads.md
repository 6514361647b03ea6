# An address change let the former hosts go on serving stale reads

- **ID:** admin-2. **Promises:** B3, M3, F4. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Five servers and a workstation were cut off. Three of the hosts were replaced under their IDs, at new addresses. The workstation then read a value from before an acknowledged write.
- **Cause:** `cluster apply` counted an answer from a new address as that of the former host. So q IDs had the new map, while x former hosts stayed active under the old one.
- **Fix:** Before it signs, the command needs answers from q present hosts of every group. A moved server counts only if it has a complete partition, which an empty disk lacks, or if `--stopped` names it.
- **Test:** `TestAddressChangeNeedsAWriteQuorumOfFormerHosts` in internal/harness/simulation; mutation `empty-host-confirms-for-the-former`. The reproduction on real processes and its control pass.
- **Cost:** Replacing more than n-q hosts at new addresses needs `--stopped`. A former host that still runs counts toward b, because no command can tell a cloned directory, or a second host at the same address, from the original.
- **Failed attempts:** Requiring the flag for every empty host was rejected on paper: an operator who always needs it also passes it during a partition.
