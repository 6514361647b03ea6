# `recover` activated servers that lacked a confirmed revocation

- **ID:** tools12-6. **Promises:** K4, K6. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** The list had 2.5 MB, and four emptied servers had only a restored directory's. `recover` exited with 0, and a revoked workstation read a record.
- **Cause:** `Revocations.Merge` keeps its own list if the union is too large, and only the agents checked for that.
- **Fix:** `recover` downloads the list of each server that reports another version. It fails before any change if one has signed entries that the command's list cannot take in.
  `settle` does the same. `cluster apply` activates through a catch-up, which has [its own rule](agent-without-the-list-activates-a-server.md).
- **Test:** `TestRecoverRefusesAListThatItCannotMerge`, `TestSettleRefusesAListThatItCannotMerge` and `TestCommandWithTheListOfAMinorityActivatesNoServer` in internal/harness/simulation; mutations `recover-ignores-an-unmerged-list` and `settle-ignores-an-unmerged-list`. In the reproduction `recover` succeeds after a repeated `cert revoke`, which still exits with 1 for the two survivors, and every server refuses the workstation.
- **Cost:** Those downloads. One that failed did not stop the recovery until a [later fix](recover-skips-a-slow-revocation-list.md).
- **Failed attempts:** None.
