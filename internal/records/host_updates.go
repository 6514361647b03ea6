package records

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/hostupdate"
	"pickett.example/maskstore/internal/util/clock"
)

// hostUpdateInterval is the mean time between two reads of this host's update.
const hostUpdateInterval = time.Hour

// StartHostUpdates installs this host's published update at random intervals until Close. If the certificate
// expires soon, it also does so at once and lets Close wait for that, so that short commands get a renewal too.
func (s *Store) StartHostUpdates() {
	if s.coordinator.Identity().ExpiresSoon(time.Now()) && s.firstHostUpdate.TryAcquire(1) {
		s.coordinator.StartTask(func(ctx context.Context) {
			defer s.firstHostUpdate.Release(1)
			_ = s.installHostUpdate(ctx) // The next interval repeats it.
		})
	}
	s.coordinator.StartTask(func(ctx context.Context) {
		for {
			clock.Sleep(ctx, hostUpdateInterval/2+rand.N(hostUpdateInterval))
			if ctx.Err() != nil {
				return
			}
			_ = s.installHostUpdate(ctx)
		}
	})
}

// installHostUpdate fails only if the cluster does not answer. It logs an update that it cannot install.
func (s *Store) installHostUpdate(ctx context.Context) error {
	record, err := s.readHostUpdate(ctx)
	if err != nil && !errors.Is(err, ErrUndecryptable) {
		return err
	}
	if err == nil && record.Exists() {
		err = hostupdate.Install(record.Value, s.coordinator.Credentials(), s.keyring)
	}
	if err != nil {
		s.coordinator.Logger().Warn("cannot install the published certificate and value keys", "error", err)
	}
	return nil
}

// readHostUpdate prefers the reserved record, which the first publication after the upgrade to 0.8.0 creates.
func (s *Store) readHostUpdate(ctx context.Context) (Record, error) {
	key := hostupdate.FormatKey(s.coordinator.Identity())
	reservedKey := envelope.ReserveHostKey(key)
	id := s.keyring.GetRecordID(reservedKey)
	// Servers refuse a client's write-back. An unfinished publication is signed too, and withdraws nothing.
	result, err := s.coordinator.Read(ctx, id, register.ReadOptions{IsRegular: true})
	if err != nil {
		return Record{}, err
	}
	if result.Version.ETag().IsZero() {
		return s.Read(ctx, key)
	}
	return s.openRecord(ctx, id, reservedKey, result, nil)
}

// ResolveHostKey returns the key under which the administrator publishes the document of a host key.
func (s *Store) ResolveHostKey(key string) string {
	if s.coordinator.Map().RequiresRelease8() {
		return envelope.ReserveHostKey(key)
	}
	return key
}

// sealVersion is Keyring.SealVersion under the map's value key, which it fetches if necessary.
func (s *Store) sealVersion(ctx context.Context, id wire.RecordID, version wire.Version, plaintext envelope.Plaintext) (wire.Version, []byte, error) {
	keyID := s.coordinator.Map().ValueKeyID
	sealed, stored, err := s.keyring.SealVersion(keyID, id, version, plaintext)
	if !s.mayBePublished(id, err) {
		return sealed, stored, err
	}
	if err := s.FetchValueKeys(ctx); err != nil {
		return wire.Version{}, nil, err
	}
	return s.keyring.SealVersion(keyID, id, version, plaintext)
}

// openVersion is Keyring.OpenInPlace, and fetches the value key if necessary.
// Its error wraps ErrUndecryptable unless that fetch has failed, or limit has refused the decompressed size.
func (s *Store) openVersion(
	ctx context.Context, id wire.RecordID, version wire.Version, stored []byte, limit *MemoryLimit,
) (envelope.Plaintext, error) {
	plaintext, err := s.keyring.OpenInPlace(id, version, stored, limit.requireMemoryIfLarge)
	if s.mayBePublished(id, err) {
		if err := s.FetchValueKeys(ctx); err != nil {
			return envelope.Plaintext{}, err
		}
		plaintext, err = s.keyring.OpenInPlace(id, version, stored, limit.requireMemoryIfLarge)
	}
	if err != nil && !errors.Is(err, register.ErrUnavailable) {
		return envelope.Plaintext{}, fmt.Errorf("%w: %w", ErrUndecryptable, err)
	}
	return plaintext, err
}

// mayBePublished reports whether err, from the encryption or decryption of record id, names a key that this host's update may have.
func (s *Store) mayBePublished(id wire.RecordID, err error) bool {
	return errors.Is(err, envelope.ErrUnknownKey) && !id.IsReserved() && id != s.keyring.GetRecordID(hostupdate.FormatKey(s.coordinator.Identity()))
}

// FetchValueKeys installs this host's update for an operation that lacks a key. Concurrent operations share one read.
func (s *Store) FetchValueKeys(ctx context.Context) error {
	results := s.keyFetches.DoChan("", func() (any, error) { return nil, s.installHostUpdate(s.untilClose) })
	var err error
	select {
	case result := <-results:
		err = result.Err
	case <-ctx.Done():
		err = fmt.Errorf("%w: %w", register.ErrUnavailable, ctx.Err())
	}
	if err != nil {
		return fmt.Errorf("read the published value keys: %w", err)
	}
	return nil
}
