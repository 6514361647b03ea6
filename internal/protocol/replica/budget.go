package replica

// IsStoreBudgetLow reports whether the Stores that await fsync fill three quarters of Options.MaxUnsyncedBytes.
// The server reserves the rest for the records and clients that did not cause that.
func (r *Replica) IsStoreBudgetLow() bool {
	return r.unsyncedBytes.Load() >= int64(r.options.MaxUnsyncedBytes)/4*3
}
