# A revocation under a fast clock postdated every later certificate

- **ID:** network-19. **Promises:** K13, F4. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** After `cert revoke --site` with a clock 30 days ahead, every new certificate of any site was valid only in 30 days.
- **Cause:** The time of issuance was moved past the cutoff of every site, and it was also the start of the validity.
- **Fix:** Only the cutoffs of the certificate's own ID and site count. If one is over 30 minutes ahead, the certificate is valid at once, and its subject carries a separate time of issuance, as do its renewals and cookies.
  A new cutoff follows every cutoff of the list, so it covers such certificates even if the directory lacks them. It is final only if the servers had shown their lists before.
- **Test:** `TestFutureCutoffPostdatesNoCertificate`, `TestSiteWithAFutureCutoffCanBeReadmitted` and `TestPostdatedWorkstationWorksUntilItIsRevoked` in internal/admin/provision;
  `TestCookieKeepsAPostdatedTimeOfIssuance` in internal/transport/datagram. The reproduction and its control pass.
- **Cost:** Hosts of release 0.3.0 ignore the separate time. Until the cutoff, they refuse the new certificates of that site.
- **Failed attempts:** The first fix refused to issue such a certificate. A cutoff cannot be lowered, because revocations only grow. The second had [gaps](revocation-spares-a-postdated-certificate.md).
