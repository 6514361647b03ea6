# `cluster reconcile --other-secrets` activated the older key

- **ID:** s2ops-13. **Promises:** M9.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** One copy of the directory published a key, and the other revoked a stolen workstation and added a newer one. After the first copy's `reconcile`, the stolen key was active, and the newer one was refused for good.
- **Cause:** The [merge of the two files](fork-with-two-new-value-keys.md) put the own keys last, and the position says which key is newer.
- **Fix:** The merge keeps each file's order. If both files have new keys, the command refuses until `--newer-key` names one.
- **Test:** `TestNoClockOrdersTheNewKeysOfTwoFiles` in internal/envelope, and `TestReconcileTakesTheValueKeysOfTheOtherCopy` in internal/admin/provision.
- **Cost:** One more flag in that case.
- **Failed attempts:** The first fix ordered the keys by their creation times, so a wrong clock activated the stolen one.
  A fresh third key needs no clock. It was not built, because no client could write until it had that key, and M9 promises the newer one.
