package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// lostListScript has a revocation that only the survivors of a group still have.
type lostListScript struct {
	*script
	confirmed          *revocation.List
	emptied, survivors []*server
}

func newLostListScript(t *testing.T, emptiedCount, sharedCount int) lostListScript {
	s := lostListScript{script: newDefaultSizeScript(t)}
	s.writeToAll()
	s.confirmed, s.emptied, s.survivors = s.signRevocations(2, sharedCount, "stolen"), s.servers[:emptiedCount], s.servers[emptiedCount:10]
	installRevocations(s.confirmed, s.survivors...)
	wipeDisks(s.emptied...)
	return s
}

func (s lostListScript) requireRevocationWhereServing() {
	s.t.Helper()
	for _, server := range s.emptied {
		s.require(!s.isServing(server)() || s.confirmed.CountMissing(server.replica.Revocations()) == 0, "%s answers clients without the revocation", server.ID)
	}
}

func isListDownload(m message) bool {
	return m.reply != nil && m.reply.Control != nil && len(m.reply.Control.SignedRevocations) > 0
}

func isListUpload(m message) bool {
	return m.request.Control != nil && len(m.request.Control.SignedRevocations) > 0
}

func TestRecoverRefusesAListThatItCannotDownload(t *testing.T) {
	s := newLostListScript(t, 7, unmergeableEntryCount)
	_, err := s.adminStore.InstallRevocations(s.signRevocations(3, unmergeableEntryCount, "other").Signed())
	s.require(err == nil, "install the administrator's list: %v", err)
	s.addRule(refuseMessage, isListDownload)
	summary, err := s.runRecoverForSummary()
	s.requireRevocationWhereServing()
	s.require(err != nil && strings.Contains(err.Error(), "revocation list") && len(summary.BlockingIDs) == len(s.survivors),
		"recover returned %+v, %v; expected it to name the survivors' revocation list", summary, err)
}

func TestRecoverWaitsForSlowListTransfers(t *testing.T) {
	s := newLostListScript(t, 7, 5000)
	s.delayReplies(8*time.Second, func(m message) bool { return isListDownload(m) || isListUpload(m) })
	_, err := s.runRecoverForSummary()
	s.requireRevocationWhereServing()
	s.require(err == nil && s.isServing(s.emptied...)(), "recover returned %v, expected it to activate every server", err)
}

func TestRecoverActivatesNoServerWhoseListUploadFailed(t *testing.T) {
	s := newLostListScript(t, 7, 0)
	s.addRule(refuseMessage, func(m message) bool { return m.server == s.emptied[0] && isListUpload(m) })
	summary, err := s.runRecoverForSummary()
	s.require(err != nil && slices.Equal(summary.FailedIDs, []string{s.emptied[0].ID}), "recover returned %+v, %v; expected one failed server", summary, err)
	s.require(s.emptied[0].replica.Status().ActiveCount == 0, "the server is active without the revocation")
	s.removeAllRules()
	_, err = s.runRecoverForSummary()
	s.requireRevocationWhereServing()
	s.require(err == nil && s.isServing(s.emptied...)(), "the second run returned %v, expected it to activate every server", err)
}

func TestRecoverDeliversTheListOfALateServer(t *testing.T) {
	s := newLostListScript(t, 1, 0)
	late := s.survivors[0]
	s.confirmed = s.signRevocations(3, 0, "late")
	installRevocations(s.confirmed, late)
	late.crash(false)
	activationCount, missingCount := 0, 0
	startLateServer := sync.OnceFunc(func() { s.schedule(time.Millisecond, late.start) })
	s.interceptMessage = func(m message) {
		if m.request.Kind == wire.KindList {
			startLateServer()
		}
		if isActivationStep(m.request.Kind) && m.server == s.emptied[0] {
			activationCount++
			missingCount += s.confirmed.CountMissing(m.server.replica.Revocations())
		}
	}
	_, _ = s.runRecoverForSummary() // It reports the restart.
	s.require(activationCount > 0 && missingCount == 0, "activationCount is %d and missingCount %d, expected an activation with every entry", activationCount, missingCount)
}

func TestRecoverIgnoresAServerThatWithholdsItsList(t *testing.T) {
	s := newLostListScript(t, 6, 0)
	liar := s.survivors[0]
	installRevocations(s.signRevocations(3, 0, "other"), liar)
	s.addRule(refuseMessage, func(m message) bool { return m.server == liar && isListDownload(m) })
	summary, err := s.runRecoverForSummary()
	s.require(err != nil && slices.Equal(summary.BlockingIDs, []string{liar.ID}), "recover returned %+v, %v; expected %s to block it", summary, err, liar.ID)
	_, err = s.runRecover(recovery.RecoverOptions{IgnoredIDs: summary.BlockingIDs})
	s.requireRevocationWhereServing()
	s.require(err == nil && s.isServing(s.emptied...)(), "recover returned %v, expected it to activate every server", err)
}

func TestSettleCountsNoServerWhoseListItCannotDownload(t *testing.T) {
	s := newLostListScript(t, 0, 0)
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	s.require(err == nil, "create the keyring: %v", err)
	_, err = s.adminStore.InstallRevocations(s.signRevocations(3, 0, "other").Signed())
	s.require(err == nil, "install the administrator's list: %v", err)
	s.addRule(refuseMessage, isListDownload)
	err = s.waitForCommand(s.startCommand(func(admin *host) error {
		_, err := recovery.Settle(admin, membership.NewPublisher(admin, signingKey), keyring, []wire.RecordID{s.record.id}, nil, recovery.Choice{})
		return err
	}))
	s.require(err != nil && strings.Contains(err.Error(), "0 members answered"), "settle returned %v, expected no member to count", err)
	s.require(errors.Is(err, distribution.ErrListUnavailable), "settle returned %v, expected it to report the failed download", err)
}

func TestRecoverCountsNoPartitionAfterAFailedLateDownload(t *testing.T) {
	s := newLostListScript(t, 1, 0)
	late := s.survivors[0]
	installRevocations(s.signRevocations(3, 0, "late"), late)
	late.crash(false)
	s.addRule(refuseMessage, func(m message) bool { return m.server == late && isListDownload(m) })
	startLateServer := sync.OnceFunc(func() { s.schedule(time.Millisecond, late.start) })
	s.interceptMessage = func(m message) {
		if m.request.Kind == wire.KindList {
			startLateServer()
		}
	}
	summary, err := s.runRecoverForSummary()
	s.require(errors.Is(err, distribution.ErrListUnavailable) && s.emptied[0].replica.Status().ActiveCount == 0, "recover returned %v, expected a failed download and no activation", err)
	s.require(summary.RecoveredPartitionCount+summary.CurrentCount == 0 && summary.FailedPartitionCount > 0, "summary is %+v, expected only failed partitions", summary)
}

// revocationCheckingHost refuses a revoked server, as the real transport does. A server's ID is its serial number.
type revocationCheckingHost struct{ *host }

func (h revocationCheckingHost) Send(server cluster.Server, request *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	if h.Store().IsRevoked(pki.Identity{Serial: server.ID}) {
		done(nil, pki.ErrRevoked)
		return
	}
	h.host.Send(server, request, timeout, done)
}

func TestRecoverRequiresNoListFromARevokedServer(t *testing.T) {
	s := newLostListScript(t, 0, 0)
	installRevocations(s.signRevocations(3, 0, s.survivors[9].ID), s.survivors[:9]...)
	err := s.waitForCommand(s.startCommand(func(admin *host) error {
		_, err := recovery.Recover(revocationCheckingHost{admin}, recovery.RecoverOptions{Publish: membership.NewPublisher(admin, signingKey)})
		return err
	}))
	s.require(err == nil, "recover returned %v, expected no failure", err)
}

// slowUplinkHost fails each list upload whose timeout is too short for its share of the slowest supported link.
type slowUplinkHost struct{ *host }

func (h slowUplinkHost) Send(server cluster.Server, request *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	const concurrentUploadCount = 4
	if request.Control != nil && timeout < concurrentUploadCount*time.Duration(len(request.Control.SignedRevocations))*wire.SlowestTimePerByte {
		done(nil, context.DeadlineExceeded)
		return
	}
	h.host.Send(server, request, timeout, done)
}

func TestRecoverUploadsListsOverASlowLink(t *testing.T) {
	checkRecovery := func(t *testing.T, entryCount int) {
		s := newLostListScript(t, 7, entryCount)
		err := s.waitForCommand(s.startCommand(func(admin *host) error {
			_, err := recovery.Recover(slowUplinkHost{admin}, recovery.RecoverOptions{
				Publish: membership.NewPublisher(slowUplinkHost{admin}, signingKey), ReportRecord: func(recovery.RecoveredRecord) error { return nil },
			})
			return err
		}))
		s.require(err == nil, "recover returned %v, expected it to activate every server", err)
	}
	t.Run("small list", func(t *testing.T) { checkRecovery(t, 100) })
	t.Run("large list", func(t *testing.T) { checkRecovery(t, 3000) }) // keys16-1
}
