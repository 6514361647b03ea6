// Package replica is the server side of the protocol: the versions of each record, the
// recovery state of each partition, and the server's cluster map. It has no clock or socket,
// and no goroutine outside Open. It is deterministic when one goroutine drives it.
//
// Lock order: maintenanceMutex, syncMutex, controlMutex, partitions in ascending order, and then
// any one of waiterMutex, the retention mutex and the log's locks.
//
// # Limits
//
//   - Stores awaiting a sync. Value: 32 MiB. Beyond it: The Store is refused as overloaded.
//   - Pending versions of one record. Value: 65,536, or 256 MiB. Beyond it: The same, unless the Store completes a
//     write that has begun.
//   - Promises in memory. Value: 1,000,000. Beyond it: A Query or Prepare that needs another is refused as
//     overloaded. An agent frees them with a higher floor.
//   - Memory for superseded versions. Value: 32 MiB. Beyond it: The oldest are dropped early, and a read that needed
//     one repeats.
//
// Installing a cluster map blocks the server's requests until the manifest is synced.
//
// The manifest records the state lost of a term, so only a new floor ends it. Promises and floors survive every map
// change that keeps the server in the group.
package replica
