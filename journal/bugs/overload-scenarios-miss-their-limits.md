# Two scenarios miss their limits in some runs

- **ID:** 0.6 listed-43. **Status:** open. No answer was wrong.
- **Found by:** full-size runs on one machine before release 0.6.0.
- **Symptom:** In 2 of 6 runs of `fault-onset`, the read p99.9 at the kill was over twice the healthy one. In 1 of 3 runs of `overload-queue`, 79% of the peak succeeded instead of 80%.
- **Cause:** For `fault-onset`, [the log's limit refused write-backs](../peak-throughput.md#the-tail-after-a-fault), which is fixed. A later run still missed the limit: after a kill,
  two fifths of the plans have a request that fails at once, in a load process that is nearly saturated. The miss of `overload-queue` is not traced. The repair agent used 1.35 cores in that run, and at most 0.6 in the others.
- **Test:** None in CI. Each scenario measures the machine's peak and then compares real times or rates with it, so it passes in most runs and cannot be an expected failure.
  The simulator does not model the load process's CPU time. `TestTroubleDoesNotMultiplyTheLoad` bounds the number of requests under faults.
- **Changed scenario:** 054faf71 shortened `fault-onset` and gave it its first limit. [Its review](../changed-fault-tests.md#the-last-changes-before-release-060) found it stricter.
- **Failed attempts:** None since release 0.6.0.
