package fault

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/harness/load"
)

// Forever is the End of an event that outlasts the run.
const Forever = time.Duration(math.MaxInt64)

// Event is one occurrence of a fault. Its Spec has only the Kind, the Label and the kind's parameters in use.
type Event struct {
	Spec
	ServerIndexes []int
	Start, End    time.Duration
	// Recovery is the time from End until the restarted servers were active. It is Forever
	// if they did not become active, and 0 if no server was restarted.
	Recovery time.Duration

	seed uint64 // for the choices of writers that crash
}

// Schedule expands specs into the events that start before end, in order of Start.
// Equal arguments give equal events, so every process of a run computes the same schedule.
func Schedule(specs []Spec, clusterMap *cluster.Map, end time.Duration, seed uint64) ([]Event, error) {
	var events []Event
	for index, spec := range specs {
		random := rand.New(rand.NewPCG(seed, uint64(index)))
		for repetition := 0; spec.Target != targetEachSite || repetition < len(clusterMap.GetSites()); repetition++ {
			start := spec.At.Duration + time.Duration(repetition)*cmp.Or(spec.Every.Duration, end)
			if start >= end {
				break
			}
			serverIndexes, err := spec.selectServers(clusterMap, random, repetition)
			if err != nil {
				return nil, fmt.Errorf("faults.%d: %w", index, err)
			}
			events = append(events, newEvent(spec, clusterMap, serverIndexes, start, random.Uint64()))
		}
	}
	slices.SortStableFunc(events, CompareStarts)
	return events, nil
}

// CompareStarts orders events by their Start.
func CompareStarts(a, b Event) int { return cmp.Compare(a.Start, b.Start) }

func newEvent(spec Spec, clusterMap *cluster.Map, serverIndexes []int, start time.Duration, seed uint64) Event {
	event := Event{Spec: spec, ServerIndexes: serverIndexes, Start: start, End: Forever, seed: seed}
	if spec.Duration.Duration > 0 {
		event.End = start + spec.Duration.Duration
	}
	words := []string{spec.Kind}
	if spec.Kind == Lie {
		words = append(words, "("+spec.Behavior+")")
	}
	if len(serverIndexes) > 3 {
		words = append(words, fmt.Sprintf("%d servers", len(serverIndexes)))
	} else {
		for _, index := range serverIndexes {
			words = append(words, clusterMap.Servers[index].ID)
		}
	}
	event.Label = cmp.Or(spec.Label, strings.Join(words, " "))
	return event
}

func (s *Spec) selectServers(clusterMap *cluster.Map, random *rand.Rand, repetition int) ([]int, error) {
	sites := groupServersBySite(clusterMap)
	selected := slices.Clone(s.Servers)
	var errs []error
	for _, server := range s.Servers {
		errs = append(errs, load.CheckRange("server index", server, 0, len(clusterMap.Servers)-1))
	}
	for _, site := range s.Sites {
		if err := load.CheckRange("site index", site, 0, len(sites)-1); err != nil {
			return nil, err
		}
		selected = append(selected, sites[site]...)
	}
	switch s.Target {
	case targetAll:
		selected = append(selected, slices.Concat(sites...)...)
	case targetRandomServer:
		selected = append(selected, random.IntN(len(clusterMap.Servers)))
	case targetEachSite:
		selected = append(selected, sites[repetition]...)
	case targetRandomSite:
		selected = append(selected, sites[random.IntN(len(sites))]...)
	}
	slices.Sort(selected)
	return slices.Compact(selected), errors.Join(errs...)
}

// groupServersBySite returns the server indexes of each site, in the order of GetSites.
func groupServersBySite(clusterMap *cluster.Map) [][]int {
	sites := make([][]int, len(clusterMap.GetSites()))
	for index, server := range clusterMap.Servers {
		site := slices.Index(clusterMap.GetSites(), server.Site)
		sites[site] = append(sites[site], index)
	}
	return sites
}

// timelineStep is the resolution of a Timeline.
const timelineStep = 10 * time.Millisecond

// Timeline tells which servers were faulty when, by server index and step.
type Timeline [][]bool

// NewTimeline covers the time up to end. A restarted server is faulty until it is active.
func NewTimeline(events []Event, serverCount int, end time.Duration) Timeline {
	timeline := make(Timeline, serverCount)
	correctKinds := slices.Concat(packetKinds, []string{CrashedWriters, Bandwidth, AdminCommand, ServerCommand})
	for _, event := range events {
		if slices.Contains(correctKinds, event.Kind) {
			continue // The servers stay correct and reachable.
		}
		last := min(min(event.End, end)+min(event.Recovery, end), end)
		for _, server := range event.ServerIndexes {
			if timeline[server] == nil {
				timeline[server] = make([]bool, end/timelineStep+1)
			}
			for step := event.Start / timelineStep; step <= last/timelineStep; step++ {
				timeline[server][step] = true
			}
		}
	}
	return timeline
}

// IsFaulty reports whether a server was faulty at the given time.
func (t Timeline) IsFaulty(server int, at time.Duration) bool {
	steps := t[server]
	return steps != nil && steps[min(max(int(at/timelineStep), 0), len(steps)-1)]
}
