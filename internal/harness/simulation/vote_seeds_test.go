package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/repair/mapvote"
	"pickett.example/maskstore/internal/storage/memfs"
)

var voteSeedCount = flag.Uint64("vote-seeds", 100, "the number of seeds in each test of the vote on maps")

// voteFlaw is a negative control. The zero value changes nothing.
type voteFlaw struct {
	alterVote      func(*mapvote.Vote)
	extraLiarCount int
	losesVoteFiles bool // a restarted voter returns to its state from before the vote, and is complete
}

// voteRun has rounds of competing proposers, none of which publishes its decision.
// It has either B liars, or B-1 liars and any number of lost disks.
type voteRun struct {
	*simulation
	voteFlaw
	correct       []*server
	losesDisks    bool
	decidedDrafts []string
}

// runVoteSeed returns the distinct drafts that proposers have found decided.
func runVoteSeed(seed uint64, flaw voteFlaw) ([]string, *Violation) {
	r := &voteRun{simulation: newSimulation(seed, Options{Ballots: BallotsFromStart}), voteFlaw: flaw}
	defer r.close()
	faults := drawElement(r.random, 1, 2)
	voterCount := 4*faults + drawElement(r.random, 1, 2)
	r.createCluster(topology{faults: faults, groupSize: voterCount, serverCount: voterCount, partitionCount: 1}, 1)
	r.network = networkProfile{duplicationRate: 0.05, delayRate: drawElement(r.random, 0, 0.2), maxDelay: 200 * time.Millisecond}
	enabled := drawElement(r.random, []strategy{imitateOldest}, []strategy{imitateOldest, imitateNewest, inventState})
	r.adversary.selectStrategy = func(*call) strategy { return drawElement(r.random, enabled...) }
	liarCount := r.thresholds.GetVoteThresholds(voterCount).Faults + flaw.extraLiarCount
	if r.losesDisks = r.drawBool(0.5); r.losesDisks {
		liarCount--
	}
	for _, liar := range r.servers[:liarCount] {
		r.makeByzantine(liar)
	}
	r.correct = r.servers[liarCount:voterCount]
	takeSnapshots(r.correct...)
	for range 5 {
		r.runProposers()
		r.restartVoters()
	}
	return slices.Compact(slices.Sorted(slices.Values(r.decidedDrafts))), r.violation
}

// startVoteHost runs work on a host that reaches the liars and a random set of the correct voters.
func (r *voteRun) startVoteHost(work func(*mapvote.Vote)) *host {
	h := r.addHost(pki.RoleRepair, cluster.NewMemoryStore(r.initialMap))
	unreached := drawSample(r.random, r.correct, r.random.IntN(len(r.correct)))
	r.addRule(refuseMessage, func(m message) bool { return m.host == h && slices.Contains(unreached, m.server) })
	vote := mapvote.New(h, r.initialMap)
	if r.alterVote != nil {
		r.alterVote(vote)
	}
	h.Go(func() { work(vote) })
	return h
}

func (r *voteRun) runProposers() {
	const timeout = 500 * time.Millisecond
	for range 1 + r.random.IntN(3) {
		ownDraft := fmt.Appendf(nil, "draft %d", len(r.hosts))
		proposer := r.startVoteHost(func(vote *mapvote.Vote) {
			if draft, err := vote.Decide(ownDraft, signProposal, timeout); err == nil {
				r.decidedDrafts = append(r.decidedDrafts, string(draft))
			}
		})
		r.schedule(drawElement(r.random, r.drawUniformDuration(10*time.Millisecond), 2*timeout), proposer.stop)
	}
	r.runFor(3 * timeout)
}

func (r *voteRun) restartVoters() {
	for _, voter := range drawSample(r.random, r.correct, r.random.IntN(3)) {
		switch voter.crash(true); {
		case r.losesVoteFiles:
			voter.replaceDisk(voter.snapshots[len(voter.snapshots)-1])
		case r.losesDisks:
			voter.replaceDisk(memfs.New())
		}
		voter.start()
	}
	r.startVoteHost(func(vote *mapvote.Vote) { vote.RejoinVoters(time.Second) })
	r.runFor(2 * time.Second)
}

func signProposal(proposal cluster.Proposal) ([]byte, error) { return proposal.Sign(signingKey) }

func TestVoteDecidesAtMostOneMap(t *testing.T) {
	decisionCount := uint64(0)
	for seed := range *voteSeedCount {
		drafts, violation := runVoteSeed(seed, voteFlaw{})
		if len(drafts) > 1 || violation != nil {
			t.Fatalf("seed %d has decided %q, with the violation %v", seed, drafts, violation)
		}
		decisionCount += uint64(len(drafts))
	}
	if decisionCount < *voteSeedCount*3/4 {
		t.Errorf("%d of %d seeds have decided a map, expected three quarters", decisionCount, *voteSeedCount)
	}
}

func TestEveryFlawOfTheVoteCausesAFork(t *testing.T) {
	for name, flaw := range map[string]voteFlaw{
		"decision is one lower":   {alterVote: func(v *mapvote.Vote) { v.Thresholds.Decision-- }},
		"complete is one lower":   {alterVote: func(v *mapvote.Vote) { v.Thresholds.Complete-- }},
		"refutation is one lower": {alterVote: func(v *mapvote.Vote) { v.Thresholds.Refutation-- }},
		"incomplete voters count": {alterVote: func(v *mapvote.Vote) { v.CountsIncompleteVoters = true }},
		"two more liars":          {extraLiarCount: 2},
		"votes are not durable":   {losesVoteFiles: true},
	} {
		t.Run(name, func(t *testing.T) {
			const maxSeedCount = 2000
			for seed := range uint64(maxSeedCount) {
				if drafts, _ := runVoteSeed(seed, flaw); len(drafts) > 1 {
					t.Logf("seed %d forks", seed)
					return
				}
			}
			t.Errorf("none of %d seeds forks", maxSeedCount)
		})
	}
}

// runForkingSeed lets two copies of the administrator's directory change the members at once.
func runCompetingChanges(seed uint64, doAllVotersLie bool) (hasForked bool, violation *Violation) {
	s := newSimulation(seed, Options{Ballots: BallotsFromStart})
	r := s.drawRun()
	s.adversary.controlsAllVotes = doAllVotersLie
	r.duration += observationTime
	var admins []*host
	s.interceptMessage = s.followLatestMap
	for range 2 {
		admin, target := s.addHost(pki.RoleAdmin, s.adminStore.CloneInMemory()), r.drawTarget()
		for _, description := range target {
			if server := s.serversByID[description.ID]; server.disk == nil {
				server.provision(false)
			}
		}
		admin.Go(func() { _ = membership.Apply(admin, membership.Options{Target: target, SigningKey: signingKey}) })
		admins = append(admins, admin)
	}
	// Neither map reaches a server before both are signed.
	delay := s.addRule(holdMessage, func(m message) bool { return m.request.Map.Epoch > s.initialMap.Epoch })
	r.startClients()
	r.withholdStores()
	hasForked = s.runUntil(observationTime/4, func() bool {
		first, second := admins[0].store.Map(), admins[1].store.Map()
		return first.Epoch == second.Epoch && first.ID() != second.ID()
	})
	r.cutLinks()
	s.removeRule(delay)
	s.runFor(observationTime / 2)
	for _, admin := range admins {
		admin.stop()
	}
	s.startCommand(func(admin *host) error {
		_, err := membership.Reconcile(admin, signingKey, func(...[]byte) ([]byte, error) { return nil, nil })
		return err
	})
	r.startProbes()
	s.runFor(observationTime)
	s.close()
	return hasForked, s.violation
}

func TestPromisesHoldWhileEveryVoterLies(t *testing.T) {
	forkCount := uint64(0)
	for seed := range *voteSeedCount / 2 {
		hasForked, violation := runCompetingChanges(seed, true)
		if violation != nil {
			t.Error(violation)
		}
		if hasForked {
			forkCount++
		}
	}
	if t.Logf("%d seeds fork", forkCount); forkCount < *voteSeedCount/10 {
		t.Errorf("%d of %d seeds fork, expected a fifth", forkCount, *voteSeedCount/2)
	}
}

func TestCompetingChangesDoNotFork(t *testing.T) {
	for seed := range *voteSeedCount / 4 {
		if hasForked, violation := runCompetingChanges(seed, false); hasForked || violation != nil {
			t.Errorf("seed %d forks: %t, and has the violation %v", seed, hasForked, violation)
		}
	}
}
