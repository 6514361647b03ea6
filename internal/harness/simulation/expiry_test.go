package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// In these scripts a client's work spans a recovery that loses a committed version.

// startIsolatedRead starts a read that only the given servers answer, and then cuts its client off.
func (s *script) startIsolatedRead(answering ...*server) *execution {
	reader := s.addClient()
	s.addRule(refuseMessage, func(m message) bool { return m.host == reader && !slices.Contains(answering, m.server) })
	read := s.startRead(reader)
	s.runFor(100 * time.Millisecond)
	s.interruptLink(refuseMessage, link{from: reader})
	return read
}

func (s *script) recoverWithoutData() {
	s.t.Helper()
	wipeDisks(slices.Concat(s.lagging, s.liars, s.holders)...)
	s.forgetLostWrites()
	_, err := s.runRecover(recovery.RecoverOptions{AllowsMissingRecords: true})
	s.require(err == nil, "recover failed: %v", err)
}

func TestReadUsesNoReplyFromBeforeARecovery(t *testing.T) {
	for name, answeringCount := range map[string]int{"one claim is not audited": 1, "b+1 claims make nothing stable": 3} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.writeToAll()
			read := s.startIsolatedRead(s.servers[:answeringCount]...)
			s.recoverWithoutData()
			s.removeAllRules()
			s.interruptLink(refuseMessage, link{to: s.servers[:answeringCount]})
			version := s.waitForResult(read)
			s.require(version.IsZero(), "the read returned the lost version %v", version)
			s.runFor(observationTime)
		})
	}
}

func TestLostVersionIsNotWrittenBackOverANewerWrite(t *testing.T) {
	t.Run("recover", func(t *testing.T) { checkLostVersionIsNotWrittenBack(t, (*script).recoverWithoutData) })
	t.Run("no new epoch, as in release 0.3.0", func(t *testing.T) {
		checkLostVersionIsNotWrittenBack(t, func(s *script) {
			wipeDisks(s.servers[:9]...)
			s.forgetLostWrites()
			s.runFor(11 * time.Second)
			for _, server := range s.servers[:9] {
				server.activate()
			}
		})
	})
}

func checkLostVersionIsNotWrittenBack(t *testing.T, loseData func(*script)) {
	s := newScript(t)
	s.writeToAll()
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	s.writeToAll()
	read := s.startIsolatedRead(s.servers[:3]...)
	loseData(s)
	newer := s.writeToAll()
	s.removeAllRules()
	s.interruptLink(refuseMessage, link{to: s.servers[:3], kinds: []wire.Kind{wire.KindRead}})
	s.interruptLink(refuseMessage, link{from: read.host, to: s.servers[3:5], kinds: []wire.Kind{wire.KindRead}})
	s.runFor(observationTime)
	s.requireRecovery(newer)
	s.waitForResult(read)
}

// pauseBeforeAudit pauses a client whose read has ended below a version that one correct server reported as committed.
func (s *script) pauseBeforeAudit(stopsClock bool) {
	s.t.Helper()
	s.pauseBeforeAuditOfWrite(stopsClock, s.write)
}

func (s *script) pauseBeforeAuditOfWrite(stopsClock bool, write func() wire.Version) {
	s.t.Helper()
	reader := s.addClient()
	firstDelay := s.interruptLink(holdMessage, link{from: reader, to: s.servers[:1]})
	s.interruptLink(dropMessage, link{from: reader, to: s.servers[1:4]})
	s.interruptLink(dropMessage, link{from: reader, kinds: []wire.Kind{wire.KindFetch}})
	lastDelay := s.addRule(holdMessage, func(m message) bool { return m.host == reader && m.reply != nil && m.server == s.departing })
	read := s.startRead(reader)
	s.runFor(10 * time.Millisecond)
	write()
	s.removeRule(firstDelay)
	s.runFor(10 * time.Millisecond)
	read.onDone = func() { reader.pause(observationTime, stopsClock) }
	s.removeRule(lastDelay)
	s.require(s.waitForResult(read).IsZero(), "the read returned the concurrent write")
}

func TestAuditAcrossARecoveryAccusesNobody(t *testing.T) {
	for name, stopsClock := range map[string]bool{"running clock": false, "stopped clock": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.pauseBeforeAudit(stopsClock)
			s.recoverWithoutData()
			s.removeAllRules()
			s.runFor(observationTime) // The checker examines the client's evidence when the script ends.
		})
	}
}

// The recover of release 0.3.0 signs no generation.
func TestAuditAcrossARecoveryWithoutAGenerationAccusesNobody(t *testing.T) {
	s := newScript(t)
	s.pauseBeforeAudit(false)
	wipeDisks(slices.Concat(s.lagging, s.liars, s.holders)...)
	s.forgetLostWrites()
	s.requireSuccess(s.startCommand(func(admin *host) error {
		options := newRecoverOptions(0)
		options.AllowsMissingRecords, options.AcceptsDataLoss = true, true
		options.Publish = func(change func(*cluster.Map) error) error {
			return membership.NewPublisher(admin, signingKey)(func(next *cluster.Map) error {
				err := change(next)
				next.Recovery.MinGeneration = 0
				return err
			})
		}
		_, err := recovery.Recover(admin, options)
		return err
	}))
	s.removeAllRules()
	s.runFor(observationTime)
}
