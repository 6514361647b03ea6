# `cert renew` signed a certificate that the authority had never issued

- **ID:** network-9. **Promises:** K2, K3, K14. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** A self-signed certificate with the role `admin`, copied into `admin/issued/`, became a valid one.
- **Cause:** The issuer did not verify the signatures of its own directory.
- **Fix:** It verifies every certificate that it reads, and names a file that fails.
- **Test:** `TestCertificateOfAnotherAuthorityIsNotRenewed` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** One signature check for each listed certificate.
- **Failed attempts:** None.
