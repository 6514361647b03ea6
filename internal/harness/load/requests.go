package load

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/harness/timer"
)

// RequestCounts counts the requests that clients sent to servers, by transport, and their dials.
type RequestCounts struct {
	Datagram      uint64 `json:"datagram"`
	TLS           uint64 `json:"tls"`
	Retransmitted uint64 `json:"retransmitted"` // not included in Datagram
	Dials         uint64 `json:"dials"`
	Packets       uint64 `json:"packets"` // of all datagrams
}

// Add adds other to c.
func (c *RequestCounts) Add(other RequestCounts) {
	c.Datagram += other.Datagram
	c.TLS += other.TLS
	c.Retransmitted += other.Retransmitted
	c.Dials += other.Dials
	c.Packets += other.Packets
}

func (c RequestCounts) subtract(earlier RequestCounts) RequestCounts {
	return RequestCounts{
		Datagram: c.Datagram - earlier.Datagram, TLS: c.TLS - earlier.TLS, Packets: c.Packets - earlier.Packets,
		Retransmitted: c.Retransmitted - earlier.Retransmitted, Dials: c.Dials - earlier.Dials,
	}
}

// CountRequestsBetween takes times of Plan.SampleTimes, which are whole seconds.
func (r *Recording) CountRequestsBetween(start, end time.Duration) RequestCounts {
	if int(end/time.Second) >= len(r.RequestSeries) {
		return RequestCounts{}
	}
	return r.RequestSeries[end/time.Second].subtract(r.RequestSeries[start/time.Second])
}

// sampleRequests returns Recording.RequestSeries. A sample visits every client, so it is taken only if a report needs it.
func (g *Generator) sampleRequests(ctx context.Context) (series []RequestCounts) {
	for _, at := range g.plan.SampleTimes {
		_ = timer.SleepUntil(ctx, g.start.Add(at)) // A canceled run has no report.
		series = append(series, make([]RequestCounts, int(at/time.Second)+1-len(series))...)
		series[at/time.Second] = g.countRequests()
	}
	return series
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
