package load

// RequestCounts counts the requests that clients sent to servers, by transport, and their dials.
type RequestCounts struct {
	Datagram      uint64 `json:"datagram"`
	TLS           uint64 `json:"tls"`
	Retransmitted uint64 `json:"retransmitted"` // not included in Datagram
	Dials         uint64 `json:"dials"`
}

// Add adds other to c.
func (c *RequestCounts) Add(other RequestCounts) {
	c.Datagram += other.Datagram
	c.TLS += other.TLS
	c.Retransmitted += other.Retransmitted
	c.Dials += other.Dials
}

// RequestCounter is a Client that counts its requests.
type RequestCounter interface{ CountRequests() RequestCounts }

func (g *Generator) countRequests() (total RequestCounts) {
	for _, client := range g.clients {
		if counter, ok := client.(RequestCounter); ok {
			total.Add(counter.CountRequests())
		}
	}
	return total
}
