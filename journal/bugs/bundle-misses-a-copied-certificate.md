# `bundle` issued a second certificate for an ID whose first one was copied from its host

- **ID:** network-23. **Promises:** K14. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** `cert list` showed `admin/issued/client.crt`, and `bundle` ignored it.
- **Cause:** The check selected files by their names.
- **Fix:** It skips only files whose names have the form that the issuer gives, with another ID.
- **Test:** `TestBundleSeesACertificateCopiedUnderAnyName` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
