# Retired servers at a majority of the sites confirm an old map

- **ID:** network-5. **Promises:** B4, N13, E7. **Status:** open.
- **Found by:** a model-run tester of the network.
- **Symptom:** Six of ten servers were replaced and revoked. Two days later they lied to a workstation that had been off and reached no other server, and it returned their forgery.
- **Cause:** A confirmation is the word of the old map's servers. The workstation cannot know of their revocation.
- **Fix:** None. No rule on servers' replies can fix it: once all servers of a map are retired and their keys stolen, they can send exactly the replies of a cluster that never changed, in which the client must answer. It takes a recent statement from a trusted host, such as a repair agent. Until then the exposure ends when the retired certificates expire, or their keys are destroyed.
- **Test:** `TestRetiredServersConfirmNoMap` in internal/coordinator, as an expected failure.
- **Cost:** None.
- **Failed attempts:** Both were rejected on paper, and neither was built. Requiring q of n sites only moves the threshold from six to eight, and fails reads that x servers could answer. A statement that agents sign and servers relay needs a new wire format and an upgrade order, and stops every client a day after the last agent or with a wrong wall clock.
