// Package distributed moves measurements between the processes of a run on several machines:
// clock readings from the collector, and recordings to it. It carries no commands.
//
// The commands of maskstore-harness that use it have these rules:
//   - Processes. One process has the clients that fit in 18,000 descriptors: with 240 servers, 600 that use datagrams
//     or 74 that use TLS. --clients-per-process changes that, and must be equal on all machines. Set the number of
//     clients with --set workloads.0.clients=N.
//   - Clocks. Each process reads the collector's clock every second. Every operation's interval is widened by the
//     bound on the error, about half the round trip to the collector, so a read that is stale by less goes unnoticed.
//     The report states the bound. Latencies are not affected.
//   - Recordings take about 29 bytes per operation. --recording-dir keeps a copy, and collect accepts such files as
//     further arguments. Give the collector 16 GiB of memory for 20 million operations. A recording that is missing
//     --timeout (5m) after the load fails the run.
//   - Slow machines. One machine can decide every p99. The report gives the spread of the load processes' read p99
//     outside a total outage, and of the cores that each machine's host has stolen from it.
//   - Other faults. Mark a power loss or a partition that you cause yourself with --set 'faults.0={kind="mark",
//     label="power loss", target="all", at="60s", duration="5s"}'. When operations fail, the report gives their first
//     and last arrival and the longest time without a success.
//
// # Daemon directories
//
// --daemon-dir D names a directory with a file D/ID/pid for each daemon on the machine, like servers/ of maskstore
// dev. An ID that is not in the map counts as a repair agent. A server that is to lie must have been started as:
//
//	maskstore-harness server --config D/ID/server.toml --secrets client.toml --behavior honest --behavior-file D/ID/behavior
package distributed
