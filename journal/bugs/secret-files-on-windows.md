# On Windows, secret files inherited their directory's access control list

- **ID:** KB32. **Promises:** K9. **Status:** fixed. The fix has run under Wine, but not on Windows.
- **Found by:** a model-run review of the known limits.
- **Symptom:** By reading: mode 0600 has no effect on Windows, so whoever could read the directory could read the secrets and the private key.
- **Cause:** Go maps a file mode only to the read-only attribute.
- **Fix:** internal/atomicfile, which writes every secret, creates a file of mode 0600 with a protected list for its user, SYSTEM and the administrators.
- **Test:** `TestSecretFileInheritsNoAccess` in internal/atomicfile builds only for Windows, and CI only compiles and vets it. Under Debian's Wine 8.0, its assertions hold with the fix, and find an entry for Everyone without it.
  There, the unchanged Windows binary's `bundle install`, `put` and `get` work against Linux servers.
- **What Wine shows:** The descriptor parses, `CreateFile` applies it, and it survives the rename. Wine turns it into a Unix mode, 0750 instead of 0644, and derives the reported list from that mode.
  So the entry for Everyone came from the umask, not from the directory. The run shows nothing about inheritance on NTFS, the flag that blocks it, or the refusal of another account.
- **Wine's set-up:** Go's runtime needs a `bcryptprimitives.dll`, here one from mingw-w64 whose `ProcessPrng` calls `RtlGenRandom`. Wine 8.0 also refuses the calls behind `os.RemoveAll`, which fails the test's cleanup,
  and an ioctl of Go's UDP sockets, so the client uses only TLS. With a build overlay that avoids both in Go's standard library, the test passes, and the commands work with a UDP socket.
- **Cost:** Other accounts cannot use a bundle that `bundle install` has written until they are granted access, nor each other's saved cookies. Existing files and copies keep their lists.
- **Failed attempts:** None.
