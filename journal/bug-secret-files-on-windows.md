# On Windows, secret files inherit their directory's access control list

- **ID:** KB32. **Promises:** K9. **Status:** open.
- **Found by:** a model-run review of the known limits.
- **Symptom:** By reading: mode 0600 has no effect on Windows, so whoever can read the directory can read the secrets and the private key.
- **Cause:** Go maps a file mode only to the read-only attribute.
- **Fix:** None. docs/security.md tells the operator to restrict the directory.
- **Test:** None: the project has no Windows machine, so neither a test nor a fix could be run.
- **Cost:** None known.
- **Failed attempts:** None was built. An owner-only list on each file would lock the other accounts of a shared workstation out of an installed bundle, and would not survive a copy.
