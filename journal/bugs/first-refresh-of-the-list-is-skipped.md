# The first fixes of revocation, floors and publication left gaps

- **ID:** s1access-1 to s1access-7. **Status:** fixed. **Found by:** a model-run tester of those fixes.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| s1access-4 | After an outage of 6 s, `get` returned the forgery of three revoked servers. | The operation went on after a failed refresh. | [A refresh must follow it.](../fresh-revocation-lists.md) | `TestCommandCountsNoVoteOfARevokedServerAfterAnOutage` |
| s1access-2 | So did commands whose download of the list took over half of their timeout. | The same | The same. The first download has half of the timeout to itself, without the limit of 5 s. | The same |
| s1access-7 | Five revoked servers answered the refresh themselves, after `cert revoke` had exited with 0. | x confirmations and x answers need not intersect. | The command needs n-x+1 confirmations in every group. | `TestRevocationFailsIfTheRevokedServersCouldAnswerARead` |
| s1access-5 | History failed while an unrelated group was down. | The archive asked a random group. | It selects a responsive one. | `TestArchiveAnswersWhileOtherGroupsAreDown` |
| s1access-1 | Successive runs of `cluster apply` stopped writes while no agent reached the new servers. | The check covered only members that had joined in one change. | If no agent could copy ahead, any member without a floor counts. | `TestSuccessiveChangesKeepAWriteQuorumWhileNoAgentReachesTheNewServers` |
| s1access-6 | A restored directory that had added its own key withdrew the active one. | Only a publication without a new key was refused. | Every withdrawal needs `--withdraw-keys`. | `TestPublicationWithdrawsAnotherDirectorysKeyOnlyOnRequest` |
| s1access-3 | A migrated archive discarded new values of a key that was erased before a recovery. | The old erasure got the current generation. | It gets generation 0. | `TestErasureOfTheFirstFormatSparesTheWritesAfterAnEarlierRecovery` |

- **Cost:** After each revocation, a command on a link that cannot download the list within half of its timeout fails until one run has a longer `--timeout`. The daily confirmation of the map had that limit already.
- **Failed attempts:** Rejected on paper for s1access-1: refusing whenever a member reports no floor would let two liars block every change (M5).
