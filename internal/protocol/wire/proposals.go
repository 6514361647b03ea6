package wire

// The number of open proposals in a Status reply.
const (
	// PolledProposalCount applies without ControlRequest.Limit. It keeps an agent's frequent polls small.
	PolledProposalCount = 2
	// MaxListedProposalCount bounds the work of one request. Later replies list the remaining proposals.
	MaxListedProposalCount = 512
)
