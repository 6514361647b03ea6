# Servers whose handshakes failed used up the dials of the others

- **ID:** network-18, network-25. **Promises:** B10, O1, O2. **Status:** fixed.
- **Found by:** a model-run tester of the network.
- **Symptom:** With one revoked server, a write of 200 KB took 3 s instead of 0.5. With 20 of 60 servers silent, `status` with a client's certificate called up to 31 unreachable.
- **Cause:** All servers shared one budget of n dials, which is meant to detect an overload of the client or the network. One server that failed quickly, or ten silent ones, kept it empty.
- **Fix:** A server whose dial has failed while others answered may not take the last q tokens. A fast handshake returns the tokens of the slow ones that it has overtaken. A dial's timeout is also no longer taken for a refusal when its timer fires before that of its context.
- **Test:** `TestTransportKeepsDialsForAQuorumBesideFailingServers` and `TestTransportDialsEveryRunningServerAmongManySilentOnes` in internal/harness/simulation; mutations `failing-server-takes-every-dial` and `silent-servers-keep-their-dials`. Each reproduction on real processes passes, and so does its control.
- **Cost:** More than n handshakes can be open at once: one more for each server that has just become silent.
- **Failed attempts:** At first every failure counted against its server. Handshakes that timed out behind the client's own large values then delayed a write, and `TestLargeWriteOnASlowLinkSendsOneCopyToEachMember` failed.
