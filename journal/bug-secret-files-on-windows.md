# On Windows, secret files inherit their directory's access control list

- **ID:** KB32. **Promises:** K9. **Status:** open.
- **Found by:** a model-run review of the known limits.
- **Symptom:** By reading: mode 0600 has no effect on Windows, so whoever can read the directory can read the secrets and the private key.
- **Cause:** Go maps a file mode only to the read-only attribute.
- **Fix:** None. docs/security.md tells the operator to restrict the directory.
- **Test:** `TestSecretFileInheritsNoAccess` in internal/atomicfile, an expected failure that builds only for Windows. It compiles, but has never run.
- **Cost:** None known.
- **Failed attempts:** The project has no Windows machine, and under Debian's Wine 8.0 the Go runtime stops with `bcryptprimitives.dll not found`. So no fix was built. An owner-only list on each file would lock the other accounts of a shared workstation out of an installed bundle, and would not survive a copy.
