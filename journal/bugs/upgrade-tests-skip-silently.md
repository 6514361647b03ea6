# Two upgrade tests skipped silently, and none covered release 0.3.0

- **ID:** KB42. **Promises:** none directly; these tests check those of upgrades. **Status:** fixed.
- **Found by:** a model's reading of the tests.
- **Symptom:** The tests of mixed releases passed without running in a shallow clone. `TestReleasedCookiesNeedNoHandshake` would have done so everywhere once the archive's certificates expired.
- **Cause:** `t.Skip`. A cookie holds its certificate's expiry, so the test could not renew the archive's cookies.
- **Fix:** The tests build each release from an archive of its source, and need no Git history. The cookie test has the release's own servers and client issue new cookies, so it no longer depends on the date.
- **Test:** The tests of released data directories, backups, client state and conditional writes in test/durability now also run for 0.3.0 (5295b29), whose archive adds a patched record.
  `TestRollingUpgradeIsLinearizable` follows the runbook, a site at a time, from 0.2.0 and from 0.3.0. Clients of both releases must replace each other's writes at every step.
  Its first two histories had 6,907 and 8,981 operations, and were linearizable.
- **Cost:** 0.9 MB of archives.
- **Failed attempts:** None.
