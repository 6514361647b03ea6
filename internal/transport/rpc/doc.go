// Package rpc matches replies to requests over a Link that may lose, duplicate and reorder
// messages. It owns request IDs, timeouts and the estimate of each server's health.
//
// It has no socket, goroutine, global clock or randomness, so it is deterministic when one
// goroutine drives it.
//
// # Deadlines
//
// Each request has its own timeout, which allows for the transfers that share the client's link:
//   - A Store's value: 1 s more for each 64 KiB of its n copies.
//   - Earlier unanswered values above 32 KiB for that server: 1 s more for each 64 KiB.
//   - An upload that still progresses: A Store waits for it, up to 16 times its timeout for a value above 32 KiB, and
//     otherwise 5 s longer.
//   - That server's reply above 32 KiB: Does not run while the reply arrives at 16 KiB/s or faster.
//   - Any server's reply with at most 128 KiB that has been arriving for 100 ms: Does not end while that arrives at
//     16 KiB/s or faster, for up to 8 s. It ends once a value of at least 4 KiB arrives that was requested after the
//     timeout was due.
//   - Any server's larger reply: Likewise, but only for a request for a value of any size, for up to 257 s, and until
//     such a value above 128 KiB arrives.
//
// On Linux, an upload progresses while the server acknowledges its bytes. Elsewhere, and through a Dialer that wraps
// its connections, it progresses while the socket accepts them.
//
// When a deadline passes, the result depends on where the request is:
//   - The request is in the client's queue: It is not sent.
//   - The server has not read the request: The server drops it.
//   - The reply is in the server's queue: It is not sent, unless it has waited for an fsync or was delayed.
//
// The deadline of a Store or Commit is 5 s after its longest timeout, so that a slow server still gets a write that
// has completed without it.
//
// Clocks need no synchronization. The deadline is in nanoseconds on the server's clock, or 0 for none, and the client
// estimates that clock from clock frames (kind 254 and 8 bytes). A server sends one after a connection's first
// request, at most every 10 s after further ones, and whenever it drops a request. A wrong estimate therefore costs
// only the requests that are in flight.
package rpc
