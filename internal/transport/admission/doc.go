// Package admission decides which requests a congested server executes in full.
//
// With thousands of nearly idle clients, the queue of an overloaded server is in the kernel or at a
// bottleneck link, where the server cannot see it. Its clients can, so requests report the queueing
// delay of their client's latest round trip. That one signal covers both directions of the link and
// the CPU, on any transport. See journal/overload-control.md.
//
// # Dominant flows
//
// A server cannot see a queue at a bottleneck link, so its clients report it. Within 100 ms of a reply to a lookup
// (Query, Read or Fetch), further requests carry the microseconds by which that round trip exceeded the shortest one;
// otherwise the field is 0. A record or a client is dominant while it has over a quarter of the server's last 2 MiB
// of traffic.
//
// A server acts once most reports exceed one of these delays:
//   - 5 ms. Reports of: The other records or clients. Action: Above 333 writes a second, a dominant one's Queries and
//     Prepares wait up to 400 ms, which slows its writers. Label in maskstore_server_throttled_requests_total:
//     delayed.
//   - 20 ms. Reports of: All clients, or the request itself. Action: A Read gets no optional pending value and no
//     follow-ups. Label in maskstore_server_throttled_requests_total: shed.
//   - 50 ms. Reports of: The other records or clients. Action: Dominant ones are limited to the byte rate that keeps
//     the delay there. Further lookups get the status overloaded. Label in maskstore_server_throttled_requests_total:
//     refused.
//
// A report counts against a dominant flow only as far as other clients confirm it: the latest two of the dominant
// flows or, if those have sent no report for 1 s, any other. A delay on one client's own link therefore restrains
// nobody, nor does one that a dominant client does not share. A delay that does not fall during 3 s at the lowest
// rate, as on a longer route, no longer counts toward refusals.
//
// The first two actions reach their full strength within 0.5 s, and end within 0.6 s of the last such report. Without
// a queue, the rate limit doubles every 0.12 s. A busy record or client that delays no other may use the whole
// server. Kinds 6 to 12, Install and the requests about terms are never restricted.
// maskstore_server_expired_messages_total counts the requests and replies that the server dropped.
package admission
