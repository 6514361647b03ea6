# A load generator that neither hides nor adds latency

All figures are single runs on a 32-core AMD EPYC virtual machine that was busy with other work.

## Timing

An open loop at 33,000 operations/s has an arrival every 30 µs, and a read over loopback can take under a millisecond.
In an idle Go process on Linux, a timer waits in `epoll_wait`, whose timeout is whole milliseconds.

| Sleep of 200 µs (`BenchmarkSleep`) | Mean duration |
|---|---|
| `time.Sleep` | 1,134 µs |
| A timerfd in the runtime's poller, together with a read deadline | 268 µs |

Spinning was rejected without a measurement: it costs a core, and the generator's CPU counts against the store. The read
deadline is there because a busy runtime checks its timers more often than it polls. A dispatcher sleeps at least 50 µs, which
bounds its wake-ups. All lateness counts as latency, and the report shows it as dispatch lag. That row is the way to tell a
slow store from a starved load process: at a load average over 100 its p99 was 60 to 160 ms.

Simulated links use the same sleep. They delay a request by the whole round trip and leave replies alone, so an idle
connection needs no second goroutine or buffer. A request and its reply take the same time either way.

## Cost

The generator takes 0.6 µs per operation, including a map that stands in for the store (`BenchmarkOperation`).

- A value is a 24-byte header and a slice of a fixed random pattern that the header's hash selects. Verifying it is one short
  hash and one comparison. SHA-256 of 2 KB alone would take 1.8 µs.
- Each worker appends 56-byte records without pointers to its own chunks, so there is no lock and nothing for the collector to scan.
- Consecutive operations of a worker share a deadline context for 2% of the timeout.

Wrong guess: creating those contexts was 1.8% of the load process in a peak run with latencies above the 200 ms for which a
context is reused, and the lock of the shared parent context looked like the cause. With a parent for each worker, the share
was 1.9% and 2.7% in two overloaded open-loop runs. These are not the same scenario, so they show no gain and do not rule one out.

## What the first runs found

| Run | Finding |
|---|---|
| `kill-all-lying` | No wrong answer, but a record that the kill hit in mid-write stayed undecided, and unreadable, while two servers kept forging. The read-back caught it: it fails if a key stays unreadable for a minute. |
| `hot-record-lying` | The p99 of rounds per read was 4, against a target of 3. |
| `overload` | Throughput fell from 38,000 to 7,000 operations/s. 46% of the load process was in the client's hedge timers, each of which wrote to its sockets separately. |
