# `reconcile` missed a map that only a new server had

- **ID:** 0.6 cluster-10. **Promises:** M8, M9. **Status:** fixed.
- **Found by:** a model-run tester of cluster operations.
- **Symptom:** The losing map of a fork reached only the server that it added. `reconcile` found nothing, and every `apply` reported no answer from
  that server.
- **Cause:** `reconcile` asked only the servers of its own map, and `apply` took another map for silence.
- **Fix:** `apply` reports the fork, and `reconcile --inventory` also asks the inventory's new servers. Signing a further epoch would be shorter, but
  a silent member may hold the losing map too, and must then catch up.
- **Test:** `TestReconcileFindsAMapThatOnlyANewServerHas` in internal/admin/provision.
- **Cost:** One flag.
- **Failed attempts:** None.
