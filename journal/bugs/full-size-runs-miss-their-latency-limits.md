# The full-size runs miss their latency limits

- **ID:** scale-1. 0.6 listed-23 names the full-size runs that are missing. **Status:** open. No answer was wrong. **Found by:** [one run each](../distributed-harness.md#the-full-runs) of `contract-whole` and `national-tenth`.
- **Symptom:** The read p99 was 1.40 and 2.9 times the probe's, where 1.2 is allowed. The edit p99 was 144 and 280 ms, where 120 is allowed. After its power loss, `contract-whole` had no normal latency within 20 s.
- **Cause:** Not separated. The virtual machines' hosts stole up to 2.6 and 3.3 cores from a load machine. The edits of the hottest records would probably miss their limit on dedicated machines too.
- **Test:** Only those two scenarios, which need 88 machines or more, and have not run again. The simulator has no CPU time. Pauses that imitate stolen cores would make any store miss these limits, so they would not show this bug.
