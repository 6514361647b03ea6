// Package tlsconn carries wire frames on one TLS connection, at either end. It never blocks a sender on the network.
//
// Messages dominate the store's CPU time, so a connection has no writer goroutine: Flush
// encrypts the queued frames and writes them with one system call on the caller's goroutine.
// The reader decodes and dispatches every frame inline. An idle connection holds no frame buffer.
//
// # Limits of connections
//
//   - Frame. Value: 8 MiB. Beyond it: The connection is closed. Memory for a frame grows only as its bytes arrive.
//   - Stored value. Value: 4 MiB + 8 KiB. Beyond it: The connection is closed.
//   - Request table. Value: 1,152 KiB. Beyond it: The connection is closed.
//   - Client: unsent requests for one server. Value: 40 MiB. Beyond it: Further requests to that server fail at once.
//   - Client: values that wait for connections to any servers. Value: 64 MiB. Beyond it: Further values above 128 KiB
//     fail at once, and are sent again.
//   - Client: bytes sent to other servers while one reads none of its queue. Value: 96 MiB. Beyond it: The same, for
//     that server.
//   - Client: unanswered requests to one server. Value: 32,768. Beyond it: The same.
//   - Client: requests and replies of operations that have ended, for all servers. Value: 40 MiB. Beyond it: They are
//     discarded (docs/transport.md).
//   - Client: input that answers no request, counting 512 bytes for each TLS record. Value: 128 KiB. Beyond it: The
//     connection is closed.
//   - Server: unsent replies on one connection. Value: 256 KiB. Beyond it: The server stops reading from that
//     connection.
//   - Server: unsent replies above 8 KiB, on all connections. Value: 48 MiB; 40 MiB for a value above 128 KiB, or 32
//     MiB if a copy of it is queued. Beyond it: A workstation's Read or Fetch above 128 KiB uses the spool, and other
//     replies to it have the status overloaded. A workstation with such a reply in memory that reads under 32 KiB in
//     5 s loses its connection.
//   - Server: workstations' partly received requests above 8 KiB. Value: 40 MiB; 24 MiB for one above 256 KiB. Beyond
//     it: They use the spool.
//   - Server: the spool, which keeps such frames in unlinked files of the data directory. Value: 512 files, 1 GiB,
//     and half of the space that remains for new data. Beyond it: A reply has the status overloaded, and a request
//     stays in memory, within the next limit.
//   - Server: the buffers of partly received requests that fit in neither. Value: 12 MiB. Beyond it: The oldest of
//     those requests loses its connection, so slow uploads do not displace a fast one. For a minute, so does each
//     further one with the same client ID, at its start.
//   - Server: Stores that await fsync. Value: 32 MiB; 24 MiB for a dominant record or client. Beyond it: Status
//     overloaded.
//   - Server: handshakes in progress. Value: 512, on half of the cores. Beyond it: New connections wait, and are
//     refused after 2 s. A handshake that has stalled for 1 s loses its slot.
//   - Server: the same, for 2 s after a pause of 0.5 s or more. Value: 4. Beyond it: New connections are refused.
//   - Server: connections. Value: File descriptor limit minus 1,536. Beyond it: Idle connections are evicted.
//
// These timeouts close a connection:
//   - Dial; handshake: 5 s each.
//   - Client: no frame completes after a request: 5 s, extended for large values as a request's timeout is.
//   - Client: a value above 32 KiB neither progresses nor gets its reply, whatever else the server answers: Half of
//     its timeout, and at the next attempt all of it.
//   - Client on Linux: the kernel retransmits a Store, and nothing is acknowledged: 4 s in which no slow upload has
//     progressed either. If one did within 10 s before, the server must also have answered probes just before and
//     after the latest retransmission.
//   - A client reads less than 128 KiB, a server less than 16 KiB, or a client stops in the middle of a frame: 30 s.
//   - No request: 5 minutes. There are no keepalive probes.
//   - The client has not replaced its TLS session: 36 to 48 hours, or 2^26 records.
//   - The client's certificate is revoked; has expired: At once; within 5 s.
//
// # Eviction
//
// A server with more connections than file descriptors closes those that have been idle for longest, after an empty
// frame of kind 253. A request that is in flight at that moment fails, like any request to a failed server.
package tlsconn
