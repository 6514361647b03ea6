package wire

// maxAccusationCount bounds the accusations in one message.
const maxAccusationCount = 1 << 12

// Forgery is a kind of reply that no correct server sends.
type Forgery uint8

// The kinds of Forgery.
const (
	ForgeryDigestMismatch Forgery = iota
	ForgeryFalseCommit
	ForgeryMalformedReply
	forgeryKindCount
)

var forgeryNames = []string{"value does not match its digest", "reported version was never committed", "malformed reply"}

func (f Forgery) String() string { return getName(forgeryNames, f) }

// ForgeryCounts is indexed by Forgery.
type ForgeryCounts [forgeryKindCount]uint64

// Accusation says that clients have caught a server lying. Other servers relay it to the administrator.
type Accusation struct {
	ServerID string
	Counts   ForgeryCounts
}

func (c *codec) codeAccusations(accusations *[]Accusation) {
	codeLength(c, accusations, 4+8*len(ForgeryCounts{}), maxAccusationCount)
	for index := range *accusations {
		accusation := &(*accusations)[index]
		serverID := []byte(accusation.ServerID)
		if c.codeBytes(&serverID, MaxKeyBytes); c.isDecoding {
			accusation.ServerID = string(serverID)
		}
		for kind := range accusation.Counts {
			c.codeUint64(&accusation.Counts[kind])
		}
	}
}
