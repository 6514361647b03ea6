// Package simulation runs the production client, replica, storage engine, repair agent and
// membership change under simulated time, network and disks. A seed determines a run completely.
//
// A run has a fault phase, in which the seed selects a few kinds of fault and a workload, and a
// recovery phase, in which every operation must finish. Safety is checked throughout.
// docs/guarantees.md states the fault model that the runs stay within.
//
// # A run
//
// Each seed draws b from 1 to 3, up to two spare members, one to three records, two to five clients, one to four
// agents, and a few of these faults:
//   - Network: Reordering, delay, loss, duplication, slow links; partitions by host, direction and kind of request;
//     hiding the holders of the latest version.
//   - Servers: Process crash; power loss of one or all, also between two file operations; slow fsync; write errors;
//     flipped bits; zeroed, stale, misdirected and unreadable blocks; the ends of several logs zeroed at once;
//     removed and replaced files; full, empty and old disks.
//   - Liars: Up to b, mostly colluding. They see every server's state and imitate the most useful one, invent
//     versions, or use a behavior of package byzantine.
//   - Clients: Crash between any two requests, pause, use any read plan, start with the first map; in half of the
//     seeds, write conditionally and pause before any step.
//   - Patches: In every fourth seed, or all with --patches: bursts of Patch and Update whose callers pause and crash,
//     and liars that hide, replay and forge the queue's messages.
//   - Clocks: Any offset, rates 4% fast or slow, frozen or random wall clocks. In a third of the seeds all clocks of
//     a paused host stand still.
//   - Agents and membership: Crashes and pauses; up to three changes, killed and resumed or redirected; servers that
//     miss new maps.
//   - Administrator: Runs settle or recover at any moment, and kills it. It knows only the IDs that status prints,
//     the commands' output and the keys of users' failing operations. It chooses any candidate, forged or not.
//
// Every 25th seed loses most disks of a group while clients are paused. The administrator recovers it during the
// other faults, sometimes in two attempts or without a server that returns later. Some faults wait for the worst
// moment: a disk is lost just after its acknowledgement, or corrupted while an Activate is in flight. In one run at
// most b servers are Byzantine, and at most b+1 are Byzantine or have an old disk.
//
// # Faults of ballots
//
// Every seventh seed tests the migration (docs/runbooks/upgrade.md). It starts with a map and data without ballots,
// and the administrator activates ballots at a random moment, without checking the cluster's health first. --ballots
// during-faults does that in every seed, and --ballots from-start in none. Pass the same flag to trace a failed seed.
//
// Every write runs the production proposer, under these further faults:
//   - Clients: Two to four copies of one request, with one request ID, start on any clients at any times. In 30% of
//     the seeds their clocks are minutes to years apart. In one seed of eight, Updates keep their record's value. In
//     another, patches have IDs and are repeated after a failure.
//   - Contention: In three of eleven seeds, three to five further clients write one record without the queue, while
//     each of their rounds reaches only a random part of the group in time.
//   - Liars: They claim the correct members' promises, decline or refuse, and inflate rounds and terms. They give
//     genuine values other ballots and tables, report any version as once committed, withhold and damage tables, and
//     pretend to restart.
//   - Network: Partitions also select Prepares and the advances of terms.
//
// # The transport
//
// In half of the seeds the clients use the production transport: sealed datagrams to the production datagram server,
// and a simulated connection in place of TLS. That connection is ordered, and has a handshake of three round trips, a
// cookie, retransmissions, timeouts, a receive window and the client's limit on floods. In the other seeds, and for
// agents, the administrator and the scripts, a link carries each request and reply by itself. --transport production
// or --transport messages selects one for every seed. Pass the same flag to trace a failed seed.
//
// All the faults above apply to both. Those that select a kind of request act behind the server's transport. The
// production transport adds these:
//   - Paths: Round trips of up to 150 ms; a workstation's link of 2 to 100 Mbit/s, whose queue of 16 to 100 KB drops
//     datagrams at its tail.
//   - Firewalls: Datagrams blocked for some or all servers, in one direction or both, perhaps only the full-size
//     ones.
//   - Servers: Cookie keys lost with a disk; evicted connections; a host name with a new address.
//   - Liars: Rejected or replaced cookies; false oversize, delay and retry frames; false WrongMap, Overloaded and
//     busy replies; stalled handshakes; no cookie.
//   - Clients: Start with or without cookies, restart with their saved routes, change their address, step their wall
//     clock; poll and renew once a minute.
//
// The round trips, the links' limits and the liars remain during the progress checks. So does, in some seeds, a
// firewall in front of some or all servers.
//
// # The checks
//
// Each check fails in the stated case:
//   - Results: An operation returns a version below one that finished before it began, or one that no client wrote.
//   - Histories: Porcupine finds no linearization of a record's Get, Put, Delete and conditional calls within
//     2,000,000 steps. It first tries each version's reads in call order, with the writes in version order and then
//     in any. Unless the record itself is in doubt, a write by settle may replace only a version that it reported, or
//     a concurrent settle's.
//   - Patches: A patch is in two versions that took effect, or in none or another than its call returned. Each such
//     version enters the history as one conditional write within all of its patches' calls.
//   - Errors: A conditional write fails, or its outcome is unknown, without a timeout, a crash, an evicted table
//     entry or a new generation.
//   - Servers' states: Under any map, enough correct servers lack a returned version that the liars could make a read
//     miss it.
//   - Ballots: A version of an exclusive ballot follows one that is not chosen and lower. A Prepare gets a lower
//     ballot than an earlier Store had, or a base below a version that was already returned. A version between a base
//     and its ballot becomes stable.
//   - Descent: Of two stable versions, the higher has a lower ETag, another value in the same slot, or lacks an entry
//     of the other's request table that is above its horizon.
//   - Repeated requests: Two copies take effect, or return different results, although the limits
//     (docs/conditional-writes.md) do not allow that.
//   - Stores: An agent, settle or recover stores a version that neither a client wrote nor the administrator chose as
//     a new write, or settle takes another ID for a record.
//   - Detection: A correct server is suspected of forgery.
//   - Progress with q servers: With exactly q correct members reachable, a server is not active, or an operation not
//     finished, after 60 simulated seconds.
//   - Progress with all servers: With every server reachable, an operation, an undecided record or an epoch of the
//     membership change remains after 120 simulated seconds.
//
// Each progress check reads and writes every record, and updates it in the seeds with conditional writes. The liars
// go on lying meanwhile, and no stall is excused. These rules apply:
//   - The administrator may help with settle or recover only if the injected faults exceed the limit
//     (docs/guarantees.md) for that command. A server that a recovery has given up with --ignore counts as a lost
//     disk.
//   - After recover, every check still applies. A record may go back only from a version that no correct server held.
//     A call may still return that version only if it was stable during the call, and if the caller's clock, which
//     was paused, has advanced by less than 10 s since.
//   - An interrupted recover that leaves unread copies (docs/recovery.md) is repeated with all servers.
//   - A call that stays paused for more than 40 s after the faults must finish within 20 s of resuming.
//   - At the odd group sizes for b=1, which init refuses, the liars stop before a membership change has to finish.
package simulation
