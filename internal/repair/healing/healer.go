// Package healing lets repair agents replace dead servers with spares, and move the groups back after their return.
// journal/self-healing.md has the design, and says why no command switches it on yet.
package healing

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/repair/mapvote"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	maxPollInterval = 10 * time.Second
	// minPollCount polls fit into Options.ReplaceAfter.
	minPollCount = 4
	voteTimeout  = 5 * time.Second
)

// Options configure a Healer.
type Options struct {
	// ReplaceAfter is how long no agent must have reached a server. It returns after at least twice that time.
	ReplaceAfter time.Duration
	Sign         signing.Signer
	Logger       *slog.Logger
}

// Healer is one agent's part. Its only durable state is the map, so any agent continues another's work.
type Healer struct {
	Options
	env        remote.Environment
	replicator *scan.Replicator
	detector   detector

	current      *cluster.Map
	currentSince time.Duration
	lastError    string
}

// New returns a healer that does nothing until Run.
func New(env remote.Environment, options Options) *Healer {
	return &Healer{Options: options, env: env, replicator: scan.NewReplicator(env), detector: detector{replaceAfter: options.ReplaceAfter}}
}

// Run returns when the environment stops.
func (h *Healer) Run() {
	for ; h.env.Err() == nil; task.Sleep(h.env, min(maxPollInterval, h.ReplaceAfter/minPollCount)) {
		if latest := h.env.Store().Map(); latest != h.current {
			h.current, h.currentSince = latest, h.env.Now()
		}
		if !h.current.AllowsAmendments {
			continue
		}
		if err := h.runRound(); err != nil && err.Error() != h.lastError {
			h.lastError = err.Error()
			h.Logger.Warn("the replacement of servers waits", "epoch", h.current.Epoch, "reason", err)
		}
	}
}

// runRound polls the servers, and publishes at most one amendment.
func (h *Healer) runRound() error {
	hasAnswered := make([]bool, len(h.current.Servers))
	for index, status := range h.replicator.FetchStatuses(h.current.Servers) {
		hasAnswered[index] = status != nil
	}
	h.detector.recordPoll(h.env.Now(), h.current.Servers, hasAnswered)
	vote := mapvote.New(h.env, h.current)
	isReached := vote.ShareReachedServers(hasAnswered, h.ReplaceAfter)
	if isReached == nil {
		return errors.New("too few sites answer this agent")
	}
	replaced := h.detector.selectReplacedServers(h.env.Now(), h.current, isReached)
	if len(replaced) == 0 && !h.current.Transition.IsReplacement {
		return nil
	}
	next, err := h.planAmendment(replaced, hasAnswered)
	if next == nil {
		return err
	}
	if err := h.confirmCurrentMap(); err != nil {
		return err
	}
	return h.publishAmendment(vote, next)
}

// confirmCurrentMap keeps the promises independent of the vote. A group moves only once q of its members have the map
// that moves it, and q+x exceeds n+b. So if x members of every group have this map, no other map of its epoch has moved any.
// Requiring q of every group, as the administrator does, would let three dead sites stop each other's replacement.
func (h *Healer) confirmCurrentMap() error {
	hasMap := make([]bool, len(h.current.Servers))
	for index, reply := range h.replicator.ExchangeMaps(h.current.Servers) {
		hasMap[index] = reply != nil && reply.Map == h.current.ID()
	}
	for partition := range uint32(h.current.PartitionCount) {
		if count, expected := h.current.CountMembers(partition, hasMap), h.current.Thresholds().Exclusion; count < expected {
			return fmt.Errorf("%d members of partition %d have the map, expected at least %d", count, partition, expected)
		}
	}
	if unfenced := h.replicator.FencePreviousEpoch(h.current, listMovedPartitions(h.current)); len(unfenced) > 0 {
		return fmt.Errorf("the previous group of partition %d has no write quorum with the map", unfenced[0])
	}
	return nil
}

// publishAmendment publishes the decided map, which may be another agent's.
func (h *Healer) publishAmendment(vote *mapvote.Vote, own *cluster.Map) error {
	sign := func(proposal cluster.Proposal) ([]byte, error) { return proposal.SignAsAgent(h.Sign) }
	draft, err := vote.Decide(own.GetDraft(), sign, voteTimeout)
	if errors.Is(err, cluster.ErrConflict) {
		return nil
	} else if err != nil {
		return err
	}
	next, err := h.current.SignAmendmentDraft(draft, h.Sign, vote.Endorsements...)
	if err != nil {
		return err
	}
	if _, err := h.env.Store().InstallMap(next.Signed()); err != nil {
		return err
	}
	h.Logger.Info("amended the cluster map", "epoch", next.Epoch,
		"replaced_servers", len(next.Membership().ListReplacedServers()), "moved_partitions", len(listMovedPartitions(next)))
	h.replicator.SendNewMap(next.Servers)
	return nil
}

func listMovedPartitions(clusterMap *cluster.Map) (moved []uint32) {
	for partition := range uint32(clusterMap.PartitionCount) {
		if joining, _ := clusterMap.GetChange(partition); len(joining) > 0 {
			moved = append(moved, partition)
		}
	}
	return moved
}
