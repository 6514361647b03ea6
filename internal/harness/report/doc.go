// Package report checks a recorded run and summarizes it as text, JSON and a plot.
//
// # Figures
//
//   - Latency: From the scheduled arrival to the result. A failed operation counts as at least timeout. Percentiles
//     are exact.
//   - Hot records: The ten keys with the most operations.
//   - Hottest record, other records: The key with the most operations, and all others. With a burst workload, both
//     are also split by arrival during or between bursts.
//   - Faulty groups: Operations whose group had a faulty member at their arrival or end. A restarted server is faulty
//     until it is active.
//   - With a quorum: Operations outside the outage whose group had x correct members for a read, or q for a write, at
//     their arrival and end.
//   - Interrupted write: A write of unknown outcome whose group lost its write quorum meanwhile. Its record can be
//     unreadable (docs/placement.md) until that quorum returns.
//   - Outside the outage: All operations but those that overlap a fault which stops every server, or the
//     normal_within after it.
//   - Edits: Conditional writes, without the read before each.
//   - Bare probe: Each probe command sends UDP packets of a read's sizes to the correct members of 40 random groups a
//     second, outside the outage. It times the x-th and the q-th reply. The report has the median of the commands'
//     p99s.
//   - 1s from T: Reads that were in progress when a fault began, or arrived in the second after.
//   - Network limit: For each read, the round trip to the x-th nearest correct member of its group (the fifth at
//     b=2). With --config, each load process first measures its round trip to each server, as the fastest of ten
//     Queries. The ratio is that of the two p99s.
//   - Second round: The share of successful reads that took more than one round.
//   - After the end of: The read p99 of each whole second of arrivals from a fault's end to the next fault, against
//     its value from the warm-up's end to the first fault after that. "Stays from 2s" means that only the first two
//     seconds may be above 1.25 times that value.
//   - normal_after_s: From the last fault's end until five seconds in a row are within 1.25 times that value, with no
//     later failure. +Inf is never, and NaN means no such fault. A fault that stops every server counts as the last.
//   - Dials: The clients' attempts to open a connection, warm-up included.
//   - Dispatch lag: From the scheduled arrival to the call. If it is large, the load process lacks CPU.
//   - CPU per operation: User and system time of the load process, the servers and the agents in the measured window,
//     over the operations that succeeded in it.
//   - Requests: The clients' record requests by transport, warm-up included.
//   - Memory, descriptors: The highest of any process in the group: peak resident size, and open files sampled every
//     second. In a joined cluster, servers that lie are a group of their own. The load process includes 72 bytes per
//     operation that it has called.
package report
