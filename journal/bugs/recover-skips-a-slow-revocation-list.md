# `recover` took a slow revocation list for none

- **ID:** gateway14-1. **Promises:** K4, K6. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and of revocations.
- **Symptom:** Most disks of a group were lost, the administrator's directory lacked a confirmed revocation, and the survivors' list took over 3 s to download. `recover` exited with 0, and the emptied servers answered the revoked certificate.
- **Cause:** The [check for lists that cannot be merged](recover-activates-without-a-revocation.md) skipped a failed download, whose timeout was 3 s at any size. It also ran only once, so it missed a server that answered later.
- **Fix:** The survey asks only for versions. `recover` then downloads the announced lists one at a time, and uploads the result to four servers at a time, at its start and before each batch of activations.
  A list that it cannot get ends the run and names the server for `--ignore`. A server whose upload fails is not activated. Both transfers have timeouts for their size.
  `settle` does the same, but has no `--ignore`, so it counts a server with an unknown list as silent. Catch-ups and `cert revoke` already did.
- **Test:** recover_revocations_test.go in internal/harness/simulation, and `TestLargeRevocationListExtendsTheTimeoutsOfItsUpload` in internal/rpc; mutation `failed-download-counts-as-no-list` and the five after it.
  On real processes, with two lists of 2.6 MB and downloads at 650 kB/s, a revoked workstation wrote a record before the fix. Now `recover` refuses in 5 s. After a repeated `cert revoke` it succeeds in 14 s, and the servers refuse the certificate.
- **Cost:** A server that withholds its list blocks `recover` until it is ignored. One that sends it slowly can delay `recover` or `settle` by 5 minutes for each download.
- **Failed attempts:** The long timeout for the agents' polls too. In the simulator one lost request then delayed a catch-up beyond the limit of `TestAgentThatLacksARevocationActivatesNoServer`.
