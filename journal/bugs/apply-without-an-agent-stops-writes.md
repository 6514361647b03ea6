# Without an agent, `cluster apply` replaced members until no write succeeded

- **ID:** 0.6 cluster-4. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** The only agent died during the replacement of three servers. The command ran every epoch, and then all writes failed.
- **Cause:** The command activates new members itself, but only an agent sets their floors. Its check required q floors before a step, and not after it.
- **Fix:** A step is refused if it would leave fewer than q floors while a member that has joined in this change answers without one.
- **Test:** `TestChangeKeepsAWriteQuorumWhileNewMembersGetNoFloor`
- **Cost:** One more round of ReportTerms for each later epoch.
- **Failed attempts:** Rejected on paper: always requiring q floors among the staying members. Two silent members, which is within b, would then block every change.
