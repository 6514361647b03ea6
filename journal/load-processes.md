# Several load processes on one machine

## Problem

One process held all 1,000 workstations of `scenarios/workstations.toml`. Its garbage collection and scheduling delayed every client at once,
so the read p99 measured the harness: 55 to 110 ms with one process, and 3.6 to 3.9 ms with eight, on the same servers.

## Options

| Option | Verdict |
|---|---|
| Let `run` start the [distributed mode](distributed-harness.md) | It needs a start time in advance, cannot kill servers, and widens every operation by a clock error of some hundred microseconds, which is a whole read on loopback. |
| **Child processes on pipes** | Chosen. They reuse that mode's shards, recordings and division of faults. |

The processes share the machine's clock, so the check allows for only 20 µs. They start when all have preloaded, and none reads back while another still has an operation that is timed.

## Comparing with release 0.4.0

That release's harness has one process. Apply commit 7a439f35 to 26edd99, and delete the line of `load_processes.go` that names `fault.NeedsAgents`.
Both sides then have the same generator and their own client.
