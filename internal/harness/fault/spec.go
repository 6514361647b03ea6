// Package fault schedules and injects faults into a running cluster.
package fault

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/protocol/quorum"
)

// The kinds of fault. Package scenario describes each.
const (
	Lie              = "lie"
	Kill             = "kill"
	Pause            = "pause"
	PowerOff         = "power-off"
	KillAgents       = "kill-agents"
	PauseAgents      = "pause-agents"
	Cut              = "cut"
	CutRequests      = "cut-requests"
	CutReplies       = "cut-replies"
	SlowLink         = "slow-link"
	Bandwidth        = "bandwidth"
	Loss             = "loss"
	UDPLoss          = "udp-loss"
	Duplicate        = "duplicate"
	Reorder          = "reorder"
	BlockUDP         = "block-udp"
	BlockUDPRequests = "block-udp-requests"
	BlockUDPReplies  = "block-udp-replies"
	RestartClients   = "restart-clients"
	StartClients     = "start-clients"
	AdminCommand     = "admin-command"
	ServerCommand    = "server-command"
	AgentCommand     = "agent-command"
	Rollback         = "rollback"
	Wipe             = "wipe"
	WriterCrash      = "writer-crash"
	// CrashedWriters is many writes whose Stores reach only a few members each.
	CrashedWriters = "crashed-writers"
	Mark           = "mark" // injects nothing: marks a fault that something else causes
)

// The values of Spec.Target.
const (
	targetAll          = "all"
	targetRandomServer = "random-server"
	targetRandomSite   = "random-site"
	targetEachSite     = "each-site"
)

var injectedKinds = []string{Lie, Kill, Pause, Cut, CutRequests, CutReplies, SlowLink, Rollback, Wipe, WriterCrash}

// packetKinds act on single packets. Random faults include them only on request.
var packetKinds = []string{Loss, UDPLoss, Duplicate, Reorder, BlockUDP, BlockUDPRequests, BlockUDPReplies}

// untargetedKinds need no server, and are never drawn at random.
var untargetedKinds = []string{CrashedWriters, RestartClients, StartClients, AdminCommand, AgentCommand, KillAgents, PauseAgents, Mark}

// Spec is a timed fault. Times are relative to the start of the run, warm-up included.
type Spec struct {
	Kind     string        `toml:"kind"`
	Label    string        `toml:"label"`
	At       load.Duration `toml:"at"`
	Duration load.Duration `toml:"duration"` // 0: until the run and its read-back have ended
	Every    load.Duration `toml:"every"`

	Servers []int  `toml:"servers"` // indexes into the map's servers
	Sites   []int  `toml:"sites"`   // indexes into the map's sites
	Target  string `toml:"target"`
	// HotMembers are indexes into the group of the first key. AddHotMembers turns them into Servers.
	HotMembers []int `toml:"hot_members"`
	Agents     []int `toml:"agents"` // indexes of repair agents

	Behavior          string        `toml:"behavior"`
	Delay             load.Duration `toml:"delay"`
	MegabitsPerSecond float64       `toml:"megabits_per_second"`
	Share             float64       `toml:"share"` // of the packets, or of the clients that restart
	AboveBytes        int           `toml:"above_bytes"`

	WriteCount     int `toml:"writes"`
	KeyCount       int `toml:"keys"`
	MaxHolderCount int `toml:"max_holders"`

	Command        string `toml:"command"`
	RevokesClients bool   `toml:"revokes_clients"` // those of the target's sites
	DeletesCookies bool   `toml:"without_cookies"`
	IsUpgrade      bool   `toml:"upgrade"` // The clients run in the previous release until they start.
}

// AddHotMembers returns the spec with the servers that HotMembers selects from hotGroup.
func (s Spec) AddHotMembers(hotGroup []uint16) (Spec, error) {
	s.Servers = slices.Clone(s.Servers)
	for _, member := range s.HotMembers {
		if err := load.CheckRange("hot member index", member, 0, len(hotGroup)-1); err != nil {
			return s, err
		}
		s.Servers = append(s.Servers, int(hotGroup[member]))
	}
	return s, nil
}

// Normalize fills in the defaults and validates the fields that do not depend on the cluster.
func (s *Spec) Normalize() error {
	kinds := slices.Concat(injectedKinds, packetKinds, untargetedKinds, []string{Bandwidth, ServerCommand, PowerOff})
	errs := []error{load.CheckChoice("kind", s.Kind, kinds...)}
	switch s.Kind {
	case Lie:
		s.Behavior = cmp.Or(s.Behavior, string(byzantine.Forge))
		_, err := byzantine.ParseBehavior(s.Behavior)
		errs = append(errs, err)
	case SlowLink:
		s.Delay.Duration = cmp.Or(s.Delay.Duration, 200*time.Millisecond)
		errs = append(errs, load.CheckRange("megabits_per_second", s.MegabitsPerSecond, 0, 1e6))
	case Bandwidth:
		errs = append(errs, load.CheckRange("megabits_per_second", s.MegabitsPerSecond, 1e-3, 1e6))
	case WriterCrash:
		s.Duration.Duration = cmp.Or(s.Duration.Duration, WriterCrashDelay)
	case CrashedWriters:
		s.Duration.Duration = cmp.Or(s.Duration.Duration, time.Second)
		s.WriteCount, s.KeyCount, s.MaxHolderCount = cmp.Or(s.WriteCount, 1000), cmp.Or(s.KeyCount, 1), cmp.Or(s.MaxHolderCount, 2)
		errs = append(errs, load.CheckRange("writes", s.WriteCount, 1, 1<<24), load.CheckRange("keys", s.KeyCount, 1, 1<<30),
			load.CheckRange("max_holders", s.MaxHolderCount, 1, quorum.MaxGroupSize))
	case Loss, UDPLoss, Duplicate, Reorder:
		s.Share = cmp.Or(s.Share, 0.1)
		errs = append(errs, load.CheckRange("share", s.Share, 0, 1))
	case BlockUDP, BlockUDPRequests, BlockUDPReplies:
		errs = append(errs, load.CheckRange("above_bytes", s.AboveBytes, 0, 1<<16))
	case AdminCommand, ServerCommand, AgentCommand:
		s.Duration.Duration = cmp.Or(s.Duration.Duration, time.Second)
	case RestartClients:
		s.Share = cmp.Or(s.Share, 1)
		errs = append(errs, load.CheckRange("share", s.Share, 0, 1))
		fallthrough
	case Rollback, Wipe, PowerOff, StartClients:
		errs = append(errs, load.CheckRange("duration", s.Duration.Duration, time.Millisecond, 24*time.Hour))
	}
	isCommand := s.Kind == AdminCommand || s.Kind == ServerCommand || s.Kind == AgentCommand
	if isCommand != (s.Command != "") {
		errs = append(errs, fmt.Errorf("kind %q has command %q, expected one if and only if the kind ends in -command",
			s.Kind, s.Command))
	}
	if NeedsAgents(s.Kind) != (len(s.Agents) > 0) {
		errs = append(errs, fmt.Errorf("kind %q has agents %v, expected some if and only if the kind ends in -agents", s.Kind, s.Agents))
	}
	if s.Every.Duration > 0 {
		errs = append(errs, load.CheckRange("duration (at most every)", s.Duration.Duration, time.Millisecond, s.Every.Duration))
	}
	needsTarget := s.Kind != WriterCrash && !slices.Contains(untargetedKinds, s.Kind)
	if s.Target != "" {
		targets := []string{targetAll, targetRandomServer, targetRandomSite, targetEachSite}
		errs = append(errs, load.CheckChoice("target", s.Target, targets...))
	} else if needsTarget && len(s.Servers)+len(s.Sites)+len(s.HotMembers) == 0 {
		errs = append(errs, fmt.Errorf("kind %q has no target, expected servers, sites or target", s.Kind))
	}
	return errors.Join(errs...)
}

// RandomSpec draws faults at random. Each of Concurrency sequences affects one site at a
// time, and starts its next fault only when that site's servers are active again.
type RandomSpec struct {
	Concurrency int           `toml:"concurrency"`
	Kinds       []string      `toml:"kinds"`
	MeanGap     load.Duration `toml:"mean_gap"`
	MaxDuration load.Duration `toml:"max_duration"`
}

// Normalize fills in the defaults and validates the fields.
func (s *RandomSpec) Normalize() error {
	if len(s.Kinds) == 0 {
		s.Kinds = injectedKinds
	}
	s.MeanGap.Duration = cmp.Or(s.MeanGap.Duration, 2*time.Second)
	s.MaxDuration.Duration = cmp.Or(s.MaxDuration.Duration, 10*time.Second)
	errs := []error{load.CheckRange("concurrency", s.Concurrency, 0, 1000)}
	for _, kind := range s.Kinds {
		errs = append(errs, load.CheckChoice("kinds", kind, slices.Concat(injectedKinds, packetKinds)...))
	}
	return errors.Join(errs...)
}

// WriterCrashDelay is how long the write of a WriterCrash runs before its client is stopped.
const WriterCrashDelay = 300 * time.Millisecond
