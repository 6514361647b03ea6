# `recover` left a returned erased value in a stopped archive

- **ID:** recover-archives. **Promise:** ER4. **Status:** fixed. **Found by:** a model that checked a suspected bug on real processes.
- **Symptom:** After lost disks, `settle` chose an erased value, and one of two agents stopped. `recover --accept-data-loss` ended the suspension and exited with 1.
  Once that agent ran again and the other had stopped, a client read the value with `get --version`. While both ran, the other's mark of the erasure hid it.
- **Cause:** That of [s3move-3](archives-serve-returned-erased-values.md): the command called the archives only after the suspension, and a repetition changes no digest.
- **Fix:** `RepeatBeforeResumption` has lost its exception, and calls the archives like a restore.
- **Test:** `TestRecoverKeepsTheSuspensionWhileAnArchiveHasAReturnedValue` in internal/admin/fhirimport.
- **Cost:** The outage [s3ops-6](stopped-agent-keeps-cluster-suspended.md) now covers this command too, which release 0.6.0 did not. It needs an erased key whose tombstone was lost, and a silent agent.
- **Failed attempts:** None was built. With the recovery's epoch in the digest, clients would refuse every archive after a recovery, and no suspension would wait.
  But each archive would then get all logged tombstones again, which destroys the history of the erased keys' new data from before the recovery.
