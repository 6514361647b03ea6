package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"time"

	"pickett.example/maskstore/internal/harness/distributed"
	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/probe"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/scenario"
)

// maxProbeExcess is how far the probe may count above network.max_round_trip. The rest can be a queue that the load has caused.
const maxProbeExcess = time.Millisecond

// RunProbe probes the correct members of random groups during the measured window, and sends the result to the collector.
func RunProbe(ctx context.Context, s *scenario.Scenario, options Options, rendezvous Rendezvous) error {
	return runObserver(ctx, s, options, rendezvous, func(ctx context.Context, e *experiment, clock *distributed.Clock, part *distributed.Part) error {
		if e.Probe.PortOffset == 0 {
			return nil // No responder runs.
		}
		responders := make([]net.Addr, len(e.clusterMap.Servers))
		for server := range responders {
			host, port, err := e.getResponderAddress(server)
			if err == nil {
				responders[server], err = net.ResolveUDPAddr("udp", net.JoinHostPort(host, port))
			}
			if err != nil {
				return err
			}
		}
		start, err := rendezvous.waitForStart(ctx, clock)
		if err != nil {
			return err
		}
		result, err := probe.Run(ctx, e.newProbeOptions(start, responders))
		part.Probe = &result
		return err
	})
}

func (e *experiment) newProbeOptions(start time.Time, responders []net.Addr) probe.Options {
	timeline := fault.NewTimeline(e.schedule, len(responders), e.GetEnd())
	outage, thresholds := e.findTotalOutage(e.schedule), e.clusterMap.Thresholds()
	return probe.Options{
		Start: start.Add(e.Warmup.Duration), End: start.Add(e.GetEnd()),
		ReadQuorum: thresholds.Exclusion, WriteQuorum: thresholds.WriteQuorum,
		SelectTargets: func(dueAt time.Time) (targets []net.Addr) {
			at := dueAt.Sub(start)
			if outage != nil && at >= outage.Start && at < outage.End+e.Expect.NormalWithin.Duration {
				return nil
			}
			for _, server := range e.clusterMap.GetGroup(rand.Uint32N(uint32(e.clusterMap.PartitionCount))) {
				if !timeline.IsFaulty(int(server), at) {
					targets = append(targets, responders[server])
				}
			}
			return targets
		},
	}
}

func (e *experiment) getResponderAddress(server int) (host, port string, err error) {
	host, port, splitErr := net.SplitHostPort(e.clusterMap.Servers[server].Address)
	number, err := strconv.Atoi(port)
	return host, strconv.Itoa(number + e.Probe.PortOffset), errors.Join(splitErr, err)
}

// startResponders answers the probes of each of servers until ctx ends.
func (e *experiment) startResponders(ctx context.Context, servers map[int]fault.Process) error {
	if e.Probe.PortOffset == 0 {
		return nil
	}
	for server := range servers {
		_, port, err := e.getResponderAddress(server)
		if err != nil {
			return err
		}
		conn, err := net.ListenPacket("udp", ":"+port)
		if err != nil {
			return fmt.Errorf("probe.port_offset is %d: %w", e.Probe.PortOffset, err)
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		go probe.Serve(conn)
	}
	return nil
}

func (e *experiment) addProbes(r *report.Report, parts []*distributed.Part) {
	var results []probe.Result
	for _, part := range parts {
		if part.Probe != nil {
			results = append(results, *part.Probe)
		}
	}
	r.Probe = report.SummarizeProbes(results)
	reference := r.Probe.ReadQuorumP99
	if e.Network.MaxRoundTrip.Duration > 0 {
		reference = min(reference, 1000*(e.Network.MaxRoundTrip.Duration+maxProbeExcess).Seconds())
	}
	if limit := e.Expect.MaxProbeRatio; limit > 0 && r.Steady.Reads.P99 > limit*reference {
		r.AddProblem("the read p99 is %.1f ms, expected at most %g times the probe's %.1f ms", r.Steady.Reads.P99, limit, reference)
	}
}
