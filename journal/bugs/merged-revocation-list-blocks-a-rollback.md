# A host with a merged revocation list could not return to release 0.3.0

- **ID:** tools8-5. **Promises:** U1, U2. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After a failed revocation from a restored directory and a `status`, release 0.3.0 exited with "signature is not from this cluster's authority".
- **Cause:** A server's metadata, a state directory and a bundle could hold several documents where that release expects one.
- **Fix:** That field and that file hold the newest document. The union is in a further field, or in `revocations.union`, which that release ignores. A bundle gets the union signed as one document.
- **Test:** `TestPreviousReleaseOpensMetadataWithAUnion` in internal/protocol/replica, `TestPreviousReleaseOpensADirectoryWithAUnion` in internal/cluster and `TestBundleHasOneRevocationDocument` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** After a rollback, the host lacks the failed revocation until it is repeated, like one that was never upgraded.
- **Failed attempts:** None.
