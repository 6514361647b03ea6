# On Windows, secret files inherited their directory's access control list

- **ID:** KB32. **Promises:** K9. **Status:** fixed, but the fix has never run.
- **Found by:** a model-run review of the known limits.
- **Symptom:** By reading: mode 0600 has no effect on Windows, so whoever could read the directory could read the secrets and the private key.
- **Cause:** Go maps a file mode only to the read-only attribute.
- **Fix:** internal/atomicfile, which writes every secret, creates a file of mode 0600 with a protected list for its user, SYSTEM and the administrators.
- **Test:** `TestSecretFileInheritsNoAccess` in internal/atomicfile builds only for Windows. CI compiles and vets it and the fix. Neither has run: the project has no Windows machine,
  and under Debian's Wine 8.0 the test binary stops in the Go runtime's start with `bcryptprimitives.dll not found`.
- **Cost:** Other accounts cannot use a bundle that `bundle install` has written until they are granted access, nor each other's saved cookies. Existing files and copies keep their lists.
- **Failed attempts:** None.
