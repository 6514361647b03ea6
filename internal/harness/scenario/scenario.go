package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/util/tomlfile"
)

// Scenario is a scenario file. The package comment documents the fields.
type Scenario struct {
	Name string `toml:"name"`
	Base string `toml:"base"` // the file that supplies the top-level settings that this one omits
	load.Plan
	// LoadProcessCount is the number of processes among which a run on one machine divides the clients.
	LoadProcessCount int `toml:"load_processes"`

	ColdStart    bool             `toml:"cold_start"` // start the load without waiting for connections
	Cluster      Cluster          `toml:"cluster"`
	Clients      Clients          `toml:"clients"`
	Network      Network          `toml:"network"`
	Probe        Probe            `toml:"probe"`
	Faults       []fault.Spec     `toml:"faults"`
	RandomFaults fault.RandomSpec `toml:"random_faults"`
	Expect       Expectations     `toml:"expect"`
}

// Cluster describes the cluster to start. Zero values select the defaults of devcluster.Options.
type Cluster struct {
	ServerCount     int  `toml:"servers"`
	SiteCount       int  `toml:"sites"`
	RegionCount     int  `toml:"regions"`
	AgentCount      int  `toml:"agents"`
	ArchiveCount    int  `toml:"archives"`
	Faults          *int `toml:"faults"`
	GroupSize       int  `toml:"group_size"`
	PartitionCount  int  `toml:"partitions"`
	ServerCoreCount int  `toml:"server_cores"`
}

// Clients says which shares of the clients cannot use datagrams.
type Clients struct {
	TLSOnlyShare    float64 `toml:"tls_only"`    // have no UDP socket
	UDPBlockedShare float64 `toml:"udp_blocked"` // lose every datagram, and must detect that
}

// Network gives each pair of client and site a fixed round trip, uniform in a range.
type Network struct {
	MinRoundTrip      load.Duration `toml:"min_round_trip"`
	MaxRoundTrip      load.Duration `toml:"max_round_trip"`
	MegabitsPerSecond float64       `toml:"megabits_per_second"` // of each server
	LimitsClients     bool          `toml:"limit_clients"`       // makes MegabitsPerSecond that of each client
	QueueBytes        int           `toml:"queue_bytes"`
	// IsLocalOnly means that these settings stand in for the real network of a joined cluster.
	IsLocalOnly bool `toml:"local_only"`
}

// Probe configures the bare UDP probe of a distributed run.
type Probe struct {
	// PortOffset is added to a server's port to get that of its responder. 0 starts no responder.
	PortOffset int `toml:"port_offset"`
}

// Expectations are conditions for a run to pass, besides a linearizable history. A zero limit is not checked.
type Expectations struct {
	AllowFailures     bool          `toml:"allow_failures"`
	MinOperationCount int           `toml:"min_operations"`
	MaxReadRoundsP99  int           `toml:"max_read_rounds_p99"`
	ServedWithin      load.Duration `toml:"served_within"`
	ActiveWithin      load.Duration `toml:"active_within"`
	LiarsNamedWithin  load.Duration `toml:"liars_named_within"`
	MaxSecondReadP99  load.Duration `toml:"max_second_read_p99"`
	NormalWithin      load.Duration `toml:"normal_within"`
	// MinSuccessWithQuorum applies to each workload's reads, and to its writes, whose group keeps enough correct members.
	MinSuccessWithQuorum float64 `toml:"min_success_with_quorum"`
	AllowsBlockedReads   bool    `toml:"allow_blocked_reads"` // those that an interrupted write blocks
	// MaxProbeRatio and MaxEditP99 omit an outage of all servers, and the NormalWithin after it.
	MaxProbeRatio float64       `toml:"max_probe_ratio"`
	MaxEditP99    load.Duration `toml:"max_edit_p99"`
	MinPeakShare  float64       `toml:"min_peak_share"`
	// MaxOnsetRatio bounds the read p99.9 of the second in which a fault begins, over that before the first fault.
	MaxOnsetRatio float64 `toml:"max_onset_ratio"`
	// ReferenceReadP99 replaces the read p99 before the first fault, in a run that has no reads then.
	ReferenceReadP99 load.Duration         `toml:"reference_read_p99"`
	Periods          []report.PeriodLimits `toml:"periods"`
}

// Load reads a scenario file, applies overrides of the form "path=value" and validates the result.
func Load(path string, overrides []string) (*Scenario, error) {
	scenario := &Scenario{}
	err := tomlfile.Load(path, scenario)
	if err == nil && (len(overrides) > 0 || scenario.Base != "") {
		scenario, err = loadWithOverrides(path, overrides)
	}
	if err != nil {
		return nil, err
	}
	scenario.Name = cmp.Or(scenario.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	if err := scenario.Normalize(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return scenario, nil
}

// Normalize fills in the defaults and validates the scenario. Calling it again changes nothing.
func (s *Scenario) Normalize() error {
	s.LoadProcessCount = cmp.Or(s.LoadProcessCount, 1)
	errs := []error{
		s.Plan.Normalize(),
		load.CheckRange("load_processes (at most the client count)", s.LoadProcessCount, 1, max(s.CountClients(), 1)),
		load.CheckRange("clients.tls_only", s.Clients.TLSOnlyShare, 0, 1),
		load.CheckRange("clients.tls_only + clients.udp_blocked", s.Clients.TLSOnlyShare+s.Clients.UDPBlockedShare, s.Clients.TLSOnlyShare, 1),
		load.CheckRange("network.min_round_trip", s.Network.MinRoundTrip.Duration, 0, s.Network.MaxRoundTrip.Duration),
		load.CheckRange("network.megabits_per_second", s.Network.MegabitsPerSecond, 0, 1e6),
		load.CheckRange("cluster.regions", s.Cluster.RegionCount, 0, 1000),
		load.CheckRange("cluster.server_cores", s.Cluster.ServerCoreCount, 0, 1024),
		s.normalizePeriods(),
		load.CheckRange("probe.port_offset", s.Probe.PortOffset, 0, 1<<16-1),
		load.CheckRange("expect.min_success_with_quorum", s.Expect.MinSuccessWithQuorum, 0, 1),
		load.CheckRange("network.queue_bytes", s.Network.QueueBytes, 0, 1<<30),
	}
	if s.LoadProcessCount > 1 {
		errs = append(errs, load.CheckRange("random_faults.concurrency (with load_processes)", s.RandomFaults.Concurrency, 0, 0))
	}
	if err := s.RandomFaults.Normalize(); err != nil {
		errs = append(errs, fmt.Errorf("random_faults: %w", err))
	}
	for index := range s.Faults {
		if err := s.Faults[index].Normalize(); err != nil {
			errs = append(errs, fmt.Errorf("faults.%d: %w", index, err))
		}
		if s.Faults[index].Kind == fault.Bandwidth && s.Network.LimitsClients {
			errs = append(errs, fmt.Errorf("faults.%d: kind bandwidth needs network.limit_clients = false", index))
		}
	}
	if start := s.FindClientStart(); start != nil {
		s.ClientStart = load.Interval{Start: start.At.Duration, Duration: start.Duration.Duration}
		end := start.At.Duration + start.Duration.Duration
		errs = append(errs, load.CheckRange("the end of "+fault.StartClients, end, 0, s.GetEnd()),
			load.CheckChoice("preload (with "+fault.StartClients+")", s.Preload, load.PreloadExisting, load.PreloadNone))
	}
	return errors.Join(errs...)
}

// normalizePeriods validates the periods, and sets SampleTimes to their bounds.
func (s *Scenario) normalizePeriods() error {
	s.SampleTimes = nil
	for index, period := range s.Expect.Periods {
		start, end := period.Start.Duration, period.End.Duration
		if start%time.Second != 0 || end%time.Second != 0 || start >= end || end > s.GetEnd() {
			return fmt.Errorf("expect.periods.%d has start %v and end %v, expected ascending whole seconds up to %v",
				index, start, end, s.GetEnd())
		}
		if period.MinPeakShare > 0 && s.Peak == 0 {
			return fmt.Errorf("expect.periods.%d has min_peak_share, but peak is 0", index)
		}
		s.SampleTimes = append(s.SampleTimes, start, end)
	}
	slices.Sort(s.SampleTimes)
	s.SampleTimes = slices.Compact(s.SampleTimes)
	return nil
}

// FindClientStart returns the scenario's first fault of kind start-clients, or nil.
func (s *Scenario) FindClientStart() *fault.Spec {
	index := slices.IndexFunc(s.Faults, func(spec fault.Spec) bool { return spec.Kind == fault.StartClients })
	if index < 0 {
		return nil
	}
	return &s.Faults[index]
}

// IsUpgrade reports whether the clients run in the previous release until they start.
func (s *Scenario) IsUpgrade() bool {
	start := s.FindClientStart()
	return start != nil && start.IsUpgrade
}
