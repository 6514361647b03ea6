// Package limits divides the gateway's memory among its requests.
//
// Each Class of reservation has a guaranteed part, so that no kind of request can starve another. The rest
// is shared by all classes and by the open connections. docs/gateway.md describes the effects for callers,
// and journal/gateway-limits.md has the reasons.
//
// # Connections and requests
//
//   - Connections. Limit: 4,096. At the limit: The gateway closes the connection that has been idle the longest. If
//     none is idle, it closes the one with the oldest request.
//   - Watches. Limit: 2,048. At the limit: A further one gets 503.
//   - Headers, bodies up to 32 KiB and responses up to 128 KiB, of all connections together. Limit: 64 MiB. At the
//     limit: The gateway closes the oldest of the connections that hold the most.
//   - Headers of one request. Limit: 32 KiB, within 10 s. At the limit: The gateway closes the connection.
//   - One request. Limit: 5 minutes. At the limit: An upload gets 408, and a response is cut off.
//   - One operation on the cluster. Limit: --timeout, by default 10 s. At the limit: The request gets 503, or 504 if
//     it is a write that may take effect.
//   - Running writes of one record, counted separately for bodies up to and above 32 KiB. Limit: 16 MiB, at 128 KiB
//     plus 11 times the body for each. That is 109 writes of 2 KB, or 18 of 70 KB. At the limit: A further write
//     waits for up to half of the timeout, and then still has its whole timeout.
//
// After SIGTERM the gateway accepts no request, and finishes those in progress within the same limits.
//
// # Memory
//
// A request reserves memory before it receives a large body, and before each operation on the cluster. The servers
// state the size of a record in their first replies, so the gateway reserves memory for a value above 128 KiB before
// it fetches that value.
//
// Requests can reserve 281 MiB in all. Each class of reservation has a guaranteed part, so that no kind of request
// can starve another. The remaining 149 MiB are shared. One class can take nearly all of them, and classes that
// compete for them end with equal shares. Each open connection reduces the shared part by 32 KiB, and by the headers
// and small values that it holds.
//
//   - small_operation. What reserves it: Each read, and each write of up to 32 KiB. Size of a reservation: 128 KiB,
//     plus the copies of a written value. Guaranteed: 32 MiB. Longest wait: 1 s.
//   - large_write. What reserves it: A PUT above 32 KiB, or a PATCH whose record and patch together exceed that. Size
//     of a reservation: 12 times the value of a PUT, or 21 times the record and the patch. Each member of a group
//     beyond ten adds one. Guaranteed: 48 MiB. Longest wait: 2 minutes.
//   - large_read. What reserves it: A value above 128 KiB that a read returns, or that a small write has to read.
//     Size of a reservation: The value's size. A batch reserves 4 MiB until the value has arrived. Guaranteed: 20
//     MiB. Longest wait: 2 minutes.
//   - upload. What reserves it: A body above 32 KiB. Size of a reservation: The body's size, or 4 MiB without
//     Content-Length. Guaranteed: 8 MiB. Longest wait: 2 minutes.
//   - batch. What reserves it: A batch read, or a chart's listing. Size of a reservation: 128 KiB for each of its
//     first 4 keys. Guaranteed: 12 MiB. Longest wait: 2 minutes.
//   - batch_window. What reserves it: A batch read of more keys. Size of a reservation: 128 KiB for each of its next
//     28 keys, or 65 in a listing. Guaranteed: 4 MiB. Longest wait: None. Without it, the batch reads 4 keys at a
//     time instead of 32.
//   - watch. What reserves it: Each read of a watch (docs/watch.md), but not the time between them. Size of a
//     reservation: 128 KiB. Guaranteed: 8 MiB. Longest wait: 2 minutes.
//
// A write of the FHIR API (docs/fhir-api.md) reserves as much as a PATCH. While that API builds a response, it
// reserves ten times the list, in large_write if the list exceeds 128 KiB.
//
// So between 256 and about 1,100 operations on small records run at a time, and they never wait behind large values.
// The 2 minutes apply to all waits of a request together, except that each read of a batch has its own. A wait does
// not count toward --timeout. The metrics (docs/monitoring.md) show the reserved bytes and the waiting requests of
// each class.
//
// # Stalled callers and operations
//
// The gateway takes memory back from a request that makes no progress, but only while another request waits for that
// memory.
//
//   - A slow caller must then transfer 128 KiB every 2 s. Otherwise its upload gets 408, or its response is cut off.
//     Callers that keep this rate keep their memory, so about 40 slow transfers of 4 MiB in one direction delay other
//     large values in that direction. That delay affects mainly requests with the same token (docs/security.md). The
//     last 8 MiB of the shared part are kept for tokens that hold little memory, and their requests skip the queue.
//   - An operation without a quorum would hold its memory until the timeout. When some sites are cut off, such
//     operations would soon leave none for the records that still have a quorum. The gateway therefore ends a stalled
//     operation early, with the same status as at its timeout.
//
// An operation counts as stalled once it has taken 0.5 s plus 1 s for each megabyte that it has reserved, and also
// four times as long as the recent successful operations of its class. The gateway leaves as many stalled operations
// running as fit in half of their class's guaranteed part, so that some finish even if the whole cluster is slow. A
// read of a batch counts with the memory of that batch, which cannot be released until the read ends.
//
// # The total
//
// Requests can reserve four fifths of Go's memory limit, up to 2 GiB. The rest is for garbage and for the client's
// unreserved memory (docs/transport.md). Unless GOMEMLIMIT is set, the gateway sets that limit to 352 MiB, or on
// Linux to half of ulimit -d if that is less.
package limits
