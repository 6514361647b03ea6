package replica

// BootID returns the current wire.ControlReply.BootID.
func (r *Replica) BootID() uint64 { return r.bootID.Load() }
