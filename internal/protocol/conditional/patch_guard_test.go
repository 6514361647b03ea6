package conditional

import (
	"context"
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// fixedQueue is a QueueEnvironment of one member, at which turnCount other writers wait until the call's deadline.
type fixedQueue struct {
	atomicRegisters
	turnCount    uint32
	hasSentPatch bool
}

func (*fixedQueue) GetThresholds() quorum.Thresholds {
	return quorum.Thresholds{GroupSize: 1, WriteQuorum: 1, Vouch: 1, Exclusion: 1}
}

func (q *fixedQueue) Broadcast(request *wire.Request) Broadcast {
	q.hasSentPatch = q.hasSentPatch || len(request.Value) > 0
	return q
}

func (q *fixedQueue) Wait(int) ([]*wire.Reply, error) {
	return []*wire.Reply{{Queue: &wire.QueueReply{TurnCount: q.turnCount}}}, nil
}

func (*fixedQueue) RepeatBroadcast(*wire.Request, time.Duration, int) func() { return func() {} }
func (*fixedQueue) Sleep(time.Duration) error                                { return context.DeadlineExceeded }

var errCallerDisconnected = errors.New("the caller has disconnected")

// disconnectedCodec is a Codec and a Document whose write guard fails.
type disconnectedCodec struct{}

func (c disconnectedCodec) OpenDocument(register.ReadResult) (Document, error) { return c, nil }
func (disconnectedCodec) SealMessage(message []byte) ([]byte, error)           { return message, nil }
func (disconnectedCodec) OpenMessage(sealed []byte) []byte                     { return sealed }
func (disconnectedCodec) CheckWriteGuard() error                               { return errCallerDisconnected }
func (disconnectedCodec) Apply([]byte) uint16                                  { return 0 }
func (disconnectedCodec) IsRepeatable([]byte) bool                             { return true }
func (c disconnectedCodec) Seal(wire.Version) ([]byte, error)                  { return nil, c.CheckWriteGuard() }

func requireGuardError(t *testing.T, turnCount uint32) {
	t.Helper()
	env := &fixedQueue{atomicRegisters: atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}, turnCount: turnCount}
	_, err := Patch(env, wire.RecordID{}, []byte("patch"), disconnectedCodec{})
	if !errors.Is(err, errCallerDisconnected) || errors.Is(err, register.ErrUnavailable) || env.hasSentPatch {
		t.Errorf("Patch returned %q and hasSentPatch is %t, expected the guard's error alone and false", err, env.hasSentPatch)
	}
}

func TestPatchReturnsTheErrorOfItsWriteGuard(t *testing.T) { requireGuardError(t, 0) }

func TestPatchIsNotAnnouncedIfItsWriteGuardFails(t *testing.T) { requireGuardError(t, 1) }
