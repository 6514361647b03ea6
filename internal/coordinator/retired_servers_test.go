package coordinator

import (
	"bufio"
	"context"
	"crypto/tls"
	"flag"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/testutil/knownbug"
	"pickett.example/maskstore/internal/testutil/slowtest"
	"pickett.example/maskstore/internal/util/clock"
)

var (
	firstConfirmationSeed = flag.Uint64("first-confirmation-seed", 1, "first seed of TestRetiredServersConfirmNoMap")
	confirmationSeedCount = flag.Uint64("confirmation-seeds", 200, "number of seeds of TestRetiredServersConfirmNoMap")
)

type serverBehavior int

const (
	serverIsSilent serverBehavior = iota
	serverShowsCurrentMap
	serverShowsClientMap // a lie, once the map has changed
)

type agentBehavior int

const (
	agentIsAbsent agentBehavior = iota
	agentIsSilent
	agentIsCurrent
	agentIsDeceived // It has the client's map, which only a majority has confirmed to it.
	agentBehaviorCount
)

// confirmationScenario is what a client meets whose map is no longer trusted.
type confirmationScenario struct {
	hasMapChanged bool
	servers       []serverBehavior
	agent         agentBehavior
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// connectAgent lets the client reach the agent's ServeConfirmation after delay.
func (f *fixture) connectAgent(agent *fixture, delay time.Duration) {
	authority, err := pki.NewAuthority("test")
	f.check(err)
	credentials, err := authority.NewCredentials(pki.Identity{ID: "agent", Role: pki.RoleRepair})
	f.check(err)
	f.options.Credentials, err = authority.NewCredentials(pki.Identity{ID: "client", Role: pki.RoleClient})
	f.check(err)
	f.options.RepairAgents = []cluster.Server{{ID: "agent", Address: formatAddress(100)}}
	f.options.Dialer = func(ctx context.Context, _, _ string) (net.Conn, error) {
		if !clock.Sleep(ctx, delay) {
			return nil, ctx.Err()
		}
		clientEnd, agentEnd := net.Pipe()
		go func() {
			conn, recorder := tls.Server(agentEnd, credentials.NewServerTLSConfig(nil)), httptest.NewRecorder()
			defer conn.Close()
			if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
				agent.ServeConfirmation(recorder, request)
				_ = recorder.Result().Write(conn) // The client may have closed.
			}
		}()
		return clientEnd, nil
	}
}

// runScenario returns the result of the client's confirmation.
func (f *fixture) runScenario(s confirmationScenario, random *rand.Rand) error {
	drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(400 * time.Millisecond))) }
	clientMap, currentMap, agent := f.Map(), f.Map(), newFixture(f.t)
	if s.hasMapChanged {
		currentMap = f.signNextMap()
	}
	f.confirmation.trustedUntil.Store(0)
	switch s.agent {
	case agentIsSilent:
		f.connectAgent(agent, time.Hour)
	case agentIsCurrent:
		f.check(agent.options.Store.PublishMap(currentMap))
		f.connectAgent(agent, drawDelay())
	case agentIsDeceived:
		agent.options.IsForRepair = true
		agent.confirmation.trustedUntil.Store(0)
		agent.completePolls(0, majorityCount)
		agent.requireValid(true, "for a catch-up after a majority has answered")
		f.connectAgent(agent, drawDelay())
	}
	f.StartTask(func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case next := <-f.polls:
				index, _ := clientMap.FindServer(next.server.ID)
				if s.servers[index] == serverShowsCurrentMap {
					next.reply.Map, next.reply.Control.SignedMap = currentMap.ID(), currentMap.Signed()
				}
				if s.servers[index] != serverIsSilent {
					time.AfterFunc(drawDelay(), next.answer)
				}
			}
		}
	})
	return f.ensureMapConfirmed(f.t.Context(), new(clientMap.GetFirstRecordID(0)))
}

func drawScenario(random *rand.Rand) confirmationScenario {
	s := confirmationScenario{hasMapChanged: random.IntN(2) == 0, agent: agentBehavior(random.IntN(int(agentBehaviorCount)))}
	lyingShare, otherBehaviorCount := random.Float64(), 1+random.IntN(2)
	for range siteCount * serverCountOfSite {
		behavior := serverShowsClientMap
		if random.Float64() > lyingShare {
			behavior = serverBehavior(random.IntN(otherBehaviorCount))
		}
		s.servers = append(s.servers, behavior)
	}
	if random.IntN(2) == 0 { // All servers of a site behave alike.
		s.servers = slices.Repeat(s.servers[:siteCount], serverCountOfSite)
	}
	return s
}

func (s confirmationScenario) hasWriteQuorum(clusterMap *cluster.Map, behaviors ...serverBehavior) bool {
	var isSelected []bool
	for _, behavior := range s.servers {
		isSelected = append(isSelected, slices.Contains(behaviors, behavior))
	}
	return clusterMap.CountMembers(0, isSelected) >= clusterMap.Thresholds().WriteQuorum
}

func (s confirmationScenario) hasMajorityOfWholeSites() bool {
	hasSilentServer := map[int]bool{}
	for index, behavior := range s.servers {
		if behavior == serverIsSilent {
			hasSilentServer[index%siteCount] = true
		}
	}
	return siteCount-len(hasSilentServer) >= majorityCount
}

// TestRetiredWriteQuorumConfirmsNoMap has the one scenario in which no client can tell the old map from a current one.
func TestRetiredServersConfirmNoMap(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := *firstConfirmationSeed; seed < *firstConfirmationSeed+*confirmationSeedCount; seed++ {
		runWithSimulatedTime(t, func(f *fixture) {
			random, clientMap := rand.New(rand.NewPCG(seed, 0)), f.Map()
			s := drawScenario(random)
			err := f.runScenario(s, random)
			isIndistinguishable := s.agent != agentIsCurrent && s.hasWriteQuorum(clientMap, serverShowsClientMap)
			if err == nil && s.hasMapChanged && f.Map() == clientMap && !isIndistinguishable {
				f.t.Fatalf("seed %d: retired servers have confirmed the old map in %+v", seed, s)
			}
			isAvailable := s.hasWriteQuorum(clientMap, serverShowsClientMap, serverShowsCurrentMap) || s.agent == agentIsCurrent && s.hasMajorityOfWholeSites()
			if err != nil && isAvailable {
				f.t.Fatalf("seed %d: the confirmation failed in %+v: %v", seed, s, err)
			}
		})
	}
}

// The administrator has replaced every server since the client's map. The retired ones deny it, and no agent is reachable.
func TestRetiredWriteQuorumConfirmsNoMap(t *testing.T) {
	knownbug.ExpectFailure(t, "network-5", "retired servers have confirmed", func(t *testing.T) {
		runWithSimulatedTime(t, func(f *fixture) {
			s := confirmationScenario{hasMapChanged: true, servers: slices.Repeat([]serverBehavior{serverShowsClientMap}, len(f.Map().Servers))}
			if f.runScenario(s, rand.New(rand.NewPCG(1, 0))) == nil {
				f.t.Error("retired servers have confirmed the old map without a statement from a trusted host")
			}
		})
	})
}

func TestMajorityRenewsOnlyATrustedMap(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		f.confirmation.trustedUntil.Store(int64(clock.Now() + time.Minute))
		for range 3 {
			f.completePolls(0, majorityCount)
			time.Sleep(confirmationLifetime - time.Hour)
			f.requireValid(true, "23 hours after a majority has renewed the confirmation")
		}
		time.Sleep(time.Hour)
		f.completePolls(0, majorityCount)
		f.requireValid(false, "after the answers of a majority that may have been retired for a day")
	})
}
