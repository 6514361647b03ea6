# Retired servers at a majority of the sites confirmed an old map

- **ID:** network-5. **Promises:** B4, N13, E7. **Status:** partly fixed; the rest is impossible without losing availability.
- **Found by:** a model-run tester of the network.
- **Symptom:** Six of ten servers were replaced and revoked. Two days later they lied to a workstation that had been off and reached no other server, and it returned their forgery.
- **Cause:** A majority of the sites proves that a map is current only while its retired servers count toward b, that is, while the previous confirmation lasts.
  The client also accepted it afterwards, and one server spoke for its whole site.
- **Fix:** A majority only renews a confirmation. A client without one also asks the repair agents, which return their map and how long their own confirmation lasts.
  That is a duration in the reply to the client's own request, so no wall clock and no replay matters. If no agent has vouched after 0.5 s, q members of the record's group or of the average group must answer.
  Agents and the `cluster`, `settle` and `recover` commands still work on a majority's word, because F6 requires a catch-up beside four silent members, but they neither save such a confirmation nor pass it on.
  The confirmation's exchanges now also fall back to TLS as operations do, and its error names each failed server.
- **What remains, and why:** A client that no current agent answers in time believes q retired liars of such a group. Take run A: the map never changes, and the agents and n-q members are down, so the client must answer.
  In run B those q members were retired two days ago, and a thief runs them unchanged on copies of their disks, while the client is cut off from every other host.
  The client has the same files and clocks and receives the same messages in both, so it answers in B too. Any rule that refuses B therefore stops a cluster whose agents are down, and q is the highest possible threshold.
  Correct members that have been cut off since before the change count among the q, by the same argument.
- **Test:** `TestRetiredServersConfirmNoMap` in internal/coordinator runs the real coordinator in simulated time against random correct, silent and lying servers, and absent, silent, current and deceived agents.
  It checks that only run B deceives the client, and that run A succeeds. Seeds 111000000 to 111009999 pass. Also `TestMajorityRenewsOnlyATrustedMap`,
  and `TestClient/ExpiredMapNeedsMajorityOfSites` on real processes; the mutations in `map_trust.go`. `TestRetiredWriteQuorumConfirmsNoMap` is run B, as an expected failure. The unchanged reproduction and its control pass.
- **Cost:** These apply to a client's first call after a reboot or a day without contact. It makes one handshake with each agent, and repeats that while it waits. It waits 0.5 s if all agents are silent.
  Without an agent's word it asks every server instead of one of each site, and refuses reads with 6 or 7 of 10 servers, which release 0.3.0 answered. An agent that has rebooted needs the same quorum before it vouches.
  The start of a large fleet was not measured again. `Config` has a new field, and gateways' bundles list the agents.
- **Failed attempts:** A statement that agents sign and servers relay was rejected on paper: its age comes from the wall clock, so a thief replays it to a client whose clock resumes from the shutdown,
  and a clock that is a day ahead stops the client. Requiring q of every group would let one group's outage stop all others. The first version had [four faults of availability](confirmation-stops-rebooted-clients.md). It also never fell back to TLS with deadlines below 250 ms, or beside two stopped servers.
