package wire

// Priority orders the requests that an overloaded server sheds: the highest number goes first, and 0 never does.
// All requests of a call have the same one, so that the members of a group shed the same calls.
type Priority uint8

const (
	// MaxCallPriority is the highest Priority of a call. Those above it are for redundant requests.
	MaxCallPriority Priority = 96
	// MaxPriority leaves one bit of a datagram's first byte for its type.
	MaxPriority Priority = 127
	// SustainedFlag in a cutoff says that the overload has lasted for seconds. Until then, a refused call is retried.
	SustainedFlag Priority = 0x80
)

// IsShedAt reports whether a server refuses p at cutoff, which is the lowest Priority that it sheds, or 0 for none.
func (p Priority) IsShedAt(cutoff Priority) bool {
	cutoff &^= SustainedFlag
	return cutoff != 0 && p >= cutoff
}

// IsRedundant reports whether p is a result of GetRedundant. A server sheds such a request without an answer.
func (p Priority) IsRedundant() bool { return p > MaxCallPriority }

// GetRedundant returns the Priority for the redundant requests of a call that has p, which must not be 0.
func (p Priority) GetRedundant() Priority {
	return MaxCallPriority + 1 + Priority(int(p-1)*int(MaxPriority-MaxCallPriority)/int(MaxCallPriority))
}
