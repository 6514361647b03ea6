package wire

// Clocks is one reading of a server's two clocks, in microseconds.
type Clocks struct {
	UnixMicro uint64
	// MonotonicMicro begins at a random number at each start. Two readings are therefore
	// close only if they are from one run of one server.
	MonotonicMicro uint64
}

func (k Kind) mayAskClocks() bool { return k.StartsWrite() || k == KindReadJournal }
