# A full revocation list blocked every quarantine

- **ID:** tools8-1. **Promises:** M6, K5. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After the revocation of 35,343 workstations, `cluster quarantine` exited with 1 and revoked nothing. Release 0.3.0 holds about 116,000 serials.
- **Cause:** A host takes three entries, the list never shrinks, and a document had at most 3 MiB.
- **Fix:** The last 256 KiB are reserved for sites, and a site whose keys do not fit is revoked by its cutoff. `cert revoke --compress-list` converts the list to a compressed form of up to 4.5 MiB, which omits the serials that a new cutoff covers. 120,000 hosts take 3.7 MB.
- **Test:** `TestFullListStillRevokesSites` and `TestCompressedListHoldsThreeFleets` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** A new form that release 0.3.0 refuses. Revocations by ID need it after about 32,000 hosts, and its capacity is finite too.
- **Failed attempts:** None. Expired entries stay, because a wrong clock would undo a revocation, and a revoked key must never be certified again.
