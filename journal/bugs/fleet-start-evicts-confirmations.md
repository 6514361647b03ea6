# Clients that started together evicted each other's requests for a confirmation

- **ID:** transport-lead-8. **Promises:** N13, F5. **Status:** fixed.
- **Found by:** reading. No release had this bug.
- **Symptom:** With 192 connections to a real agent in their handshake, the first one's request failed with EOF. Such a client relies on a write quorum, as if it [could reach no agent](retired-servers-confirm-an-old-map.md).
- **Cause:** The agent's listener kept [128 connections](monitor-connections-exhaust-descriptors.md), a limit that was chosen for reports. At a round trip of 100 ms, about 1,300 clients a second exceed it.
- **Fix:** It keeps 1,024, or a quarter of its descriptors if that is less, but at least 128.
- **Test:** `TestAgentConfirmsTheMapToManyClientsThatConnectTogether` in internal/repair/daemon. No fleet has been measured.
- **Cost:** The memory of those connections. A larger burst still evicts, and an agent that is too busy to answer within 0.5 s still counts as unreachable.
- **Failed attempts:** None.
