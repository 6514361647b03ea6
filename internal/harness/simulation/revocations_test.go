package simulation

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// unmergeableEntryCount entries make two lists exceed the size of a union.
const unmergeableEntryCount = 100_000

// signRevocations returns a list of serial and sharedCount further serials.
func (s *script) signRevocations(version uint64, sharedCount int, serial string) *revocation.List {
	spec := revocation.List{Version: version, Serials: []string{serial}}
	for index := range sharedCount {
		spec.Serials = append(spec.Serials, fmt.Sprintf("%024x", index))
	}
	list, err := revocation.SignList(spec, signingKey)
	s.require(err == nil, "sign the list: %v", err)
	return list
}

func installRevocations(list *revocation.List, servers ...*server) {
	for _, server := range servers {
		server.callDirectly(pki.RoleAdmin, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedRevocations: list.Signed()}})
	}
}

func (s *script) startAgentWithRevocations(options agent.Options, list *revocation.List) {
	_, err := s.startAgent(options).store.InstallRevocations(list.Signed())
	s.require(err == nil, "install the agent's list: %v", err)
}

func TestAgentThatLacksARevocationActivatesNoServer(t *testing.T) {
	s := newDefaultSizeScript(t)
	latest, target, sources := s.writeToAll(), s.servers[0], s.servers[1:10]
	target.crash(true)
	confirmed := s.signRevocations(1, 0, "stolen")
	installRevocations(confirmed, sources...)
	target.start()
	s.interruptLink(dropMessage, link{to: sources, kinds: []wire.Kind{wire.KindExchange}}) // as a slow download
	s.startDefaultAgent()
	lacksRevocation := func() bool { return s.isServing(target)() && confirmed.CountMissing(target.replica.Revocations()) > 0 }
	s.requireNever("the server answers clients without the revocation", lacksRevocation)
	s.removeAllRules()
	s.requireNever("the server answers clients without the revocation", lacksRevocation)
	s.requireRecovery(latest)
}

func TestAgentWithTheListOfAMinorityActivatesNoServer(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, minorityVersion := range []uint64{1, 3} {
		s := newDefaultSizeScript(t)
		s.writeToAll()
		target, minorityList := s.servers[0], s.signRevocations(minorityVersion, unmergeableEntryCount, "other")
		installRevocations(s.signRevocations(2, unmergeableEntryCount, "stolen"), s.servers[1:10]...)
		installRevocations(minorityList, target)
		target.crash(true)
		target.start()
		s.startAgentWithRevocations(agent.Options{PollInterval: 4 * time.Second}, minorityList) // Each poll verifies megabytes.
		s.require(!s.runUntil(6*time.Second, s.isServing(target)), "the server answers clients with the minority's list of version %d", minorityVersion)
	}
}

func TestAgentSavesThePositionOfAServerThatLacksARevocation(t *testing.T) {
	s, positions := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 2}), positionTable{}
	target, confirmed := s.servers[0], s.signRevocations(2, unmergeableEntryCount, "stolen")
	installRevocations(confirmed, s.servers[1:10]...)
	installRevocations(s.signRevocations(1, unmergeableEntryCount, "other"), target)
	target.crash(true)
	target.start()
	activatePartition([]*server{target}, s.initialMap.GetPartition(s.record.id))
	s.startAgentWithRevocations(agent.Options{Positions: positions}, confirmed)
	s.writeToAll()
	expected := target.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Position.Current
	s.waitUntil("the agent saves the position", func() bool { return positions[target.ID].Current == expected })
	s.require(!s.areAllServersActive(), "the server is active without the revocation")
}

func TestRecoverRefusesAListThatItCannotMerge(t *testing.T) {
	for _, restoredVersion := range []uint64{1, 3} {
		s := newDefaultSizeScript(t)
		s.writeToAll()
		emptied, restoredList := s.servers[:7], s.signRevocations(restoredVersion, unmergeableEntryCount, "other")
		installRevocations(s.signRevocations(2, unmergeableEntryCount, "stolen"), s.servers[7:10]...)
		wipeDisks(emptied...)
		_, err := s.adminStore.InstallRevocations(restoredList.Signed())
		s.require(err == nil, "install the administrator's list: %v", err)
		_, err = s.runRecoverForSummary()
		s.require(err != nil && strings.Contains(err.Error(), "cert revoke"), "recover returned %v, expected an error that names cert revoke", err)
		s.require(!s.isServing(emptied...)(), "a server answers clients without the revocation")
	}
}

func TestAgentLogsWhyItActivatesNoServer(t *testing.T) {
	s := newDefaultSizeScript(t)
	target, confirmed := s.servers[0], s.signRevocations(2, unmergeableEntryCount, "stolen")
	installRevocations(confirmed, s.servers[1:10]...)
	installRevocations(s.signRevocations(1, unmergeableEntryCount, "other"), target)
	target.crash(true)
	target.start()
	var log strings.Builder
	s.startAgentWithRevocations(agent.Options{Logger: slog.New(slog.NewTextHandler(&log, nil))}, confirmed)
	s.waitUntil("the agent logs the remedy", func() bool { return strings.Contains(log.String(), "cert revoke") })
}

func TestCommandWithTheListOfAMinorityActivatesNoServer(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	target := s.servers[0]
	installRevocations(s.signRevocations(2, unmergeableEntryCount, "stolen"), s.servers[1:10]...)
	wipeDisks(target)
	_, err := s.adminStore.InstallRevocations(s.signRevocations(1, unmergeableEntryCount, "other").Signed())
	s.require(err == nil, "install the administrator's list: %v", err)
	s.requireSuccess(s.startCommand(func(admin *host) error {
		agent.CatchUpServers(admin, []cluster.Server{target.Server}) // as cluster apply does
		return nil
	}))
	s.require(!s.isServing(target)(), "the server answers clients without the revocation")
}

func TestSettleRefusesAListThatItCannotMerge(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	installRevocations(s.signRevocations(2, unmergeableEntryCount, "stolen"), s.servers[1:10]...)
	_, err := s.adminStore.InstallRevocations(s.signRevocations(1, unmergeableEntryCount, "other").Signed())
	s.require(err == nil, "install the administrator's list: %v", err)
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	s.require(err == nil, "create the keyring: %v", err)
	err = s.waitForCommand(s.startCommand(func(admin *host) error {
		_, err := recovery.Settle(admin, membership.NewPublisher(admin, signingKey), keyring, []wire.RecordID{s.record.id}, nil, recovery.Choice{})
		return err
	}))
	s.require(err != nil && strings.Contains(err.Error(), "cert revoke"), "settle returned %v, expected an error that names cert revoke", err)
}
