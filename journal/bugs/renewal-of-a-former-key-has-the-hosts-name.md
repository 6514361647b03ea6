# `cert renew --expiring` wrote a former key's certificate under the host's file name

- **ID:** tools1-16. **Promises:** K13. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A host had got a new bundle after its certificate expired. Copying the renewed `ward-1.crt` to it, as the runbook says, stopped the workstation.
- **Cause:** The name has the serial if an ID has several keys, but only the selected certificates were counted.
- **Fix:** All of the ID's current certificates count.
- **Test:** `TestRenewalOfOneOfTwoKeysNamesItsSerial` in internal/admin/provision.
- **Cost:** None known.
- **Failed attempts:** None.
