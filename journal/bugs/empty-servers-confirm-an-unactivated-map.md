# Emptied servers confirmed the map of a directory from before `cluster activate`

- **ID:** agents3-7, keys5-6. **Promises:** K11, M8. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for repair agents and the operator's tools.
- **Symptom:** With five empty disks and the other servers down, `bundle client` exited with 0 and omitted the active key.
- **Cause:** The command took the directory's own epoch 0 as proof that the cluster had never been activated.
- **Fix:** In epoch 0, `cluster inventory` needs the answer of every member. So do `bundle client` and `bundle gateway` as soon as one server answers, even by refusing the certificate (keys5-6; `TestServersThatRefuseTheAdministratorCountAsInstalled`).
- **What remained in 0.4.0:** If no server answers, the backup has the same files and gets the same silence as the directory just after `init`, from which release 0.3.0 makes bundles. No rule can refuse only the former.
  The new host then refuses to write, and its errors name the missing key.
- **Second fix:** A bundle with secrets always needs the answers, so both cases are refused. See [Permanent revocation](../permanent-revocation.md).
- **Test:** `TestEmptiedServersConfirmNoUnactivatedMap` and `TestUnactivatedDirectoryBundlesNoOutdatedSecrets` in internal/admin/provision. `TestUnactivatedDirectoryBundlesNoOutdatedSecretsInAnOutage` covers the outage. The unchanged reproduction and its control pass.
- **Cost:** Before the activation, these commands fail while only some servers run. A cluster that has lost every disk still answers like a new one.
- **Failed attempts:** The first fix made the confirmation stricter, but `bundle` never reached it. Requiring every server even if none answers fixed the whole bug, but refused `init` followed by `bundle client`, which two testers' scripts use.
