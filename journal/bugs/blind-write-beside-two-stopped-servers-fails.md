# A blind write beside two stopped servers gets an unknown outcome

- **ID:** s1core-3. **Promises:** C7, F5. **Status:** the early failure is fixed. The long waits that led to it are open.
- **Found by:** a model-run tester of the core.
- **Symptom:** With two servers down and 200 callers of one record, 1 to 3 writes with request IDs, of about 17,000 calls, ended with `ErrOutcomeUnknown` before their deadline. That happened in 5 of 11 loads.
- **Cause:** Single calls waited for seconds while other writers added over 1,024 entries, so the horizon passed their anchors.
- **Fix:** That of [0.6 ballots-4](bursts-lose-their-batches.md). Three runs of the tester's script, with six loads each, then showed no such failure in 415,141 calls. The script is statistical.
- **Test:** `TestRequestThatWaitsBehindABurstStillApplies` in internal/protocol/proposer.
- **Cost:** None.
- **What remains:** The slowest write of a load took over 3 s in 14 of those 18 loads, and one delete reached its deadline of 10 s with an unknown outcome. The machine was overloaded, with a load average of about 150.
  Packet loss, which an overloaded machine's full socket buffers may cause, gives such waits in the simulator. A write quorum needs all eight running members, so at a loss of 3% about two rounds in five wait for a repetition.
  The slowest of 200 callers on 20 hosts then took 3.4 s instead of 0.3 s, and 6.9 s at 10%. With Updates and patches among the calls it took 3.5 s without loss and 6.9 s at 3%, and some timed out at 10%.
  `TestNoCallOfALargeBurstWaitsLongBesideStoppedServersAndPacketLoss` in internal/harness/simulation is an expected failure. Sending every datagram twice was not tried, because a loss must not make requests more expensive.
  Six further loads on real processes, at a load average near 180, had no failure in 63,206 calls, of which the slowest took 3.4 s. Their loss was not measured.
- **Failed attempts:** In the simulator, 200 callers on 20 hosts wrote one record with IDs beside two stopped servers. None of 32,000 calls took over 0.3 s, before or after the fix of [s2core-1](editors-time-out-beside-silent-servers.md).
  That load had no reads, no deletes and no shortage of CPU time.
  With reads and writes without IDs beside them, the slowest of 34,070 simulated calls took 1.1 s. If a quarter of the calls are Updates, most writes wait for over 1 s, also with all servers, which is another symptom.
  At fa1af108, on four shared cores at a load average of about 240, the script's six loads had no failure. Their slowest writes took 0.5 s in the load with 32,341 calls, and 2.8 to 5.2 s in those with 15,392 to 26,236.
  That suggests a shortage of CPU time, which the simulator does not model.
