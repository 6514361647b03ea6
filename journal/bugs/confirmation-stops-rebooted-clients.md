# The stricter confirmation of the map stopped rebooted clients of working groups

- **ID:** clock5-2, clock5-3, clock5-4, clock5-6. **Promises:** F5, F6, N6. **Status:** fixed.
- **Found by:** a model-run tester of [that fix](retired-servers-confirm-an-old-map.md).
- **Symptom:** Without an agent's word, a rebooted client refused every record while a quarter of the servers were down (clock5-2), and short commands without UDP never finished enough handshakes (clock5-3).
  A restarted agent was not asked for a minute (clock5-4). An agent that booted before the servers delayed its own catch-up by up to 8 s (clock5-6).
- **Cause:** The client needed q members of the average group. It asked agents only once a minute. An agent's background rounds and its reads shared one backoff.
- **Fix:** A write quorum of the record's own group suffices for that record, and the client asks that group first. It asks the agents in each round once a majority has answered. The background rounds have their own backoff.
  A client that started without a network also gives the agents their 0.5 s again when the first server answers (`TestAgentPrecedesRetiredServersWhenTheNetworkReturns`).
- **Test:** `TestWriteQuorumOfOneGroupConfirmsOnlyItsRecords`, `TestRestartedAgentIsAskedAgainSoon` and `TestAgentsWaitForTrustDelaysNoCatchUp` in internal/coordinator, the first two with a mutation in `map_trust.go`. The four reproductions and their controls pass.
- **Cost:** Retired liars at a majority of the sites need a write quorum only in the record's group to deceive a client without an agent. F5 allows no higher threshold. Such a confirmation is not saved, so each command repeats it.
- **Failed attempts:** None.
