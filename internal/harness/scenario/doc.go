// Package scenario reads scenario files: a cluster, a load, faults and the expected result.
//
// # Top-level settings
//
//   - name (default: the file's): Shown in the report.
//   - base: Another scenario file, which supplies the top-level settings and tables that this one omits.
//   - warmup, duration (default: 0s, 10s): The load runs for both. Figures cover duration; the check covers
//     everything.
//   - timeout (default: 10s): Of one operation, which may get 2% more.
//   - keys, key_prefix (default: 100000, harness/): The keys are the prefix followed by an index.
//   - preload (default: write): write stores every key first; none expects them absent; existing expects values from
//     an earlier run.
//   - preload_outstanding (default: 1024): Concurrent operations of the preload and the read-back, in all processes
//     together.
//   - read_back_all (default: false): Read back every key after the run, not only those that the load wrote.
//   - cold_start (default: false): Start the load without waiting for the clients to connect.
//   - load_processes (default: 1): The processes among which run divides the clients. They share the machine's clock,
//     and their merged history is checked as one. Above 1, random faults, an emulated bandwidth and a measured peak
//     are refused.
//   - gc_percent (default: Go's): GOGC of each load process during the load. It is lowered as needed to keep garbage
//     below 2 GiB.
//   - processors (default: Go's; with N load processes, 2/N of it): GOMAXPROCS of each load process during the load.
//   - peak (default: measured): The operations a second that peak_multiple refers to.
//   - seed (default: 0): Of arrivals, keys, round trips and fault choices.
//   - values.bytes (default: 2048): Mean size, 24 bytes to 4 MiB.
//   - values.distribution (default: fixed): Or uniform (up to twice the mean) or lognormal (σ = 1).
//   - cluster.servers, .sites, .faults, .group_size, .partitions (default: 9 servers at 9 sites, b=2, groups of 4b+1
//     (6 at b=1)): The cluster that run starts.
//   - cluster.regions (default: none): The sites take turns among this many regions (docs/placement.md).
//   - cluster.agents (default: 1): Its repair agents.
//   - cluster.server_cores (default: all): During the load, the servers share this many cores, and all else gets the
//     others. It needs taskset.
//   - cluster.archives (default: 0): Those of the agents that keep an archive (docs/history.md).
//   - clients.tls_only (default: 0): The share of clients that have no UDP socket. The others use datagrams.
//   - clients.udp_blocked (default: 0): The share of clients whose datagrams are all lost, so that they must fall
//     back to TLS.
//   - network.min_round_trip, .max_round_trip (default: 0s): Each pair of client and site gets a fixed round trip in
//     this range.
//   - network.megabits_per_second (default: unlimited): Each server's bandwidth in each direction, shared by all
//     clients. Replies beyond a few packets per connection wait in the server's sockets.
//   - network.limit_clients (default: false): The bandwidth is each client's instead, shared by all servers.
//   - network.queue_bytes (default: unlimited): A datagram is dropped if more datagram bytes than this would wait for
//     the bandwidth. TCP's bytes are never dropped.
//   - network.local_only (default: false): With --config, ignore [network] and only mark link faults, because the
//     links are real.
//   - probe.port_offset (default: none): In distributed mode, inject answers the bare probe on each server's port
//     plus this offset.
//
// # The table workloads
//
// All workloads run at once. A client has its own socket, cookies, connections and protocol state.
//
//   - name (default: workload-N): Labels its rows in the report.
//   - clients (default: 64)
//   - share_clients (default: false): Use the scenario's first clients instead of new ones.
//   - gateway (default: false): The clients call the gateway of the gateway.toml beside client.toml, which run starts
//     in its own cluster. Link faults and [network] do not affect it. No workload may then have share_clients or
//     deletes.
//   - rate (default: 0): Poisson arrivals per second (open loop). 0 selects a closed loop.
//   - outstanding (default: clients; in an open loop rate, and at least 32768): Concurrent operations. In an open
//     loop, an arrival beyond it fails as dropped.
//   - peak_multiple: Sets rate to this multiple of the peak, which is peak, or else is measured first in a closed
//     loop of the same length. Distributed mode needs peak.
//   - queue (default: false): Arrivals beyond outstanding wait in order. timeout then counts from the arrival, and
//     one that expires in the queue still calls the client, which refuses it.
//   - reads, writes (default: 10, 1): Weights. If only one is set, the other is 0.
//   - conditional, deletes (default: 0, 0): Independent shares of the writes. A conditional write first reads the
//     record, and expects what it read. A conflict is an answer, not a failure.
//   - keys (default: all): Use only this many keys, from the first.
//   - key_distribution (default: zipf): Exponent 0.99; or uniform; or burst, which is one key for each burst.
//   - start, end (default: the whole run): Run only between these times, counted from the start of the warm-up.
//   - burst_interval, burst_duration: Run only for burst_duration at the start of each interval.
//
// # The table faults
//
// at counts from the start of the warm-up. Without duration a fault lasts through the read-back. every repeats it.
// The target is servers or sites (indexes in the map's order), hot_members (indexes into the first key's group), or
// target = "all", "random-server", "random-site" or "each-site" (the next site at each repetition). label names it in
// the report. Faults on one server should not overlap, except a lie with another kind.
//
//   - lie. At the start: Switches to behavior (default forge; see maskstore-harness server --help). Liars collude. At
//     the end: Honest again.
//   - kill. At the start: SIGKILL. At the end: Restart.
//   - pause. At the start: SIGSTOP. At the end: SIGCONT.
//   - power-off. At the start: SIGSTOP, so that no packet is even refused. At the end: SIGKILL; restart.
//   - kill-agents, pause-agents. At the start: The same for the repair agents whose indexes agents lists. No target.
//     At the end: Restart; SIGCONT.
//   - wipe. At the start: SIGKILL; deletes the data directory. At the end: Restart.
//   - rollback. At the start: Copies the data directory while the server is paused. At the end: SIGKILL; restart from
//     the copy.
//   - cut, cut-requests, cut-replies. At the start: Drops datagrams and holds back TCP's bytes, both ways or one way.
//     At the end: Delivers the bytes.
//   - loss, duplicate, reorder. At the start: Drops, repeats, or delays by 10 ms, a share (0.1) of the datagrams in
//     each direction. On TCP, a loss stalls the connection for 200 ms, a reordering for 10 ms, and a duplicate has no
//     effect.
//   - udp-loss. At the start: Like loss, but leaves TCP alone.
//   - block-udp, block-udp-requests, block-udp-replies. At the start: Drops the datagrams of more than above_bytes
//     (0), both ways or one way.
//   - restart-clients. At the start: Over duration, each of a share (1) of the Go clients finishes its operations, is
//     closed, and is opened again. Its arrivals wait meanwhile. No target.
//   - start-clients. At the start: Over duration, the clients are opened from their state directories. A client has
//     no earlier arrival. without_cookies = true deletes its cookies first. With upgrade = true, the previous release
//     runs it until then. No target; once in a scenario.
//   - admin-command. At the start: Runs command once, beside admin.toml. $SITE is the target's site, if any. With
//     revokes_clients = true, that site's clients are from then on checked but not measured, and some must fail.
//   - server-command, agent-command. At the start: Runs command in the directory --daemon-dir of each machine that
//     has a target server, or a repair agent. $SERVER_IDS lists the machine's targets.
//   - slow-link. At the start: Adds delay (default 200ms); caps each connection at megabits_per_second.
//   - bandwidth. At the start: Sets the server's shared bandwidth to megabits_per_second. At the end: Restores it.
//   - writer-crash. At the start: A new client's write reaches 1 to q−1 servers. No target. At the end: The client is
//     closed.
//   - crashed-writers. At the start: Spreads writes (1000) over duration (1s) and the first keys (1). Each queries
//     its group, stores at 1 to max_holders (2) random members, and never commits. A target limits the choice of
//     members.
//   - mark. At the start: Nothing: marks a fault that something else causes.
//
// A command runs in sh -e, with MASKSTORE_CONFIG set to the admin.toml beside --config. The run fails if it fails or
// outlasts the load. Scenarios that start or revoke clients need --client-dir in a joined cluster. Each client's
// certificate names a random site.
//
// Link faults and [network] act on the load's connections, not on the repair agents'. SIGKILL keeps the page cache,
// so it does not test fsync. A joined cluster supports neither kill, power-off, wipe, rollback, faults of agents nor
// random faults.
//
// # The table random_faults
//
// concurrency sequences each draw a fault from kinds (default: all), for one server or its whole site, for up to
// max_duration (10s), after a pause of mean_gap (2s) on average. A sequence goes on only once its servers are active
// again, and a liar is restarted first. So with concurrency = b, no group ever has more than b faulty members.
//
// # The table expect
//
// The run fails unless each of these conditions holds:
//   - allow_failures: (If true, failed operations are accepted.)
//   - served_within: Every operation succeeded that arrived later than this after the last fault. Earlier failures
//     are accepted.
//   - min_success_with_quorum: This share of each workload's reads, and of its writes, succeeded among those with a
//     quorum (see package report). Other failures are accepted.
//   - allow_blocked_reads: (If true, that share omits the reads that failed after an interrupted write.)
//   - max_edit_p99: The p99 of conditional writes outside the outage is at most this.
//   - max_probe_ratio: The read p99 outside the outage is at most this multiple of the bare probe's, which counts as
//     at most network.max_round_trip plus 1 ms. Only in distributed mode.
//   - min_operations: This many operations were checked.
//   - max_read_rounds_p99: The p99 of rounds per read is at most this.
//   - max_second_read_p99: No measured second has a higher read p99.
//   - max_onset_ratio: The read p99.9 in the first second of each fault is at most this multiple of that from the
//     warm-up's end to the first fault.
//   - min_peak_share: At least this share of the peak that peak_multiple has measured succeeds.
//   - normal_within: Latency was normal (see package report) within this time of the last fault's end.
//   - reference_read_p99: (The normal read p99, for a run that has no read before its first fault.)
//   - active_within: Every restarted server was active within this time.
//   - liars_named_within: A repair agent named every liar within this time of its first lie.
//
// Each [[expect.periods]] reports and checks the calls that arrived from start to end, under its label. An edit and
// its read are one call. Ratios compare with the first period.
//
// Its settings limit these figures:
//   - min_success, min_peak_share: The successful calls, as a share of all and of peak.
//   - min_edit_ratio: The edits' share of the successful calls.
//   - max_read_p99, max_read_p99_ratio: The latency of the successful reads.
//   - max_failure_p99: The time until a call fails.
//   - max_packet_ratio, max_dials_per_call: The datagrams and TLS requests of a call, and its dials.
package scenario
