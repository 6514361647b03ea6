# A revocation under a fast clock postdated every later certificate

- **ID:** network-19. **Promises:** K13, F4. **Status:** partly fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** After `cert revoke --site` with a clock 30 days ahead, every new certificate of any site was valid only in 30 days.
- **Cause:** The time of issuance was moved past the cutoff of every site, without a bound.
- **Fix:** Only the cutoffs of the certificate's own ID and site count, and a renewal keeps its time. If such a cutoff is over 30 minutes ahead, the command refuses and says why. Still open: that ID or site name cannot be used again until the cutoff.
- **Test:** `TestFutureCutoffPostdatesNoCertificate` in internal/admin/provision; `TestSiteWithAFutureCutoffCanBeReadmitted` is expected to fail. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** A cutoff cannot be lowered, because revocations only grow. Readmission would need signed exemptions, which 0.3.0 would ignore.
