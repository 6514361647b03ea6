// Package fleet publishes each client's certificate and the value keys in the cluster (docs/fleet-updates.md).
package fleet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/hostupdate"
	"pickett.example/maskstore/internal/records"
)

const (
	// markerKey names a record that exists once a publication has begun. It is absent in a cluster that distributes files.
	markerKey  = envelope.HostKeyPrefix + "summary"
	markerText = "maskstore-publication/1\n"

	concurrency = 256
)

// Publication is what Publish delivers, and to whom.
type Publication struct {
	certificates []issued.Certificate
	secrets      *envelope.Secrets
	signingKey   ed25519.PrivateKey
}

// NewPublication collects the secrets and the certificates of admin.toml. It needs the servers to confirm the revocations.
func NewPublication(ctx context.Context, admin config.Client) (Publication, error) {
	authority, err := admin.LoadAuthority()
	if err != nil {
		return Publication{}, err
	}
	issuer, err := provision.OpenIssuer(admin)
	if err != nil {
		return Publication{}, err
	}
	secrets, certificates, err := issuer.PreparePublication(ctx)
	return Publication{certificates: certificates, secrets: secrets, signingKey: authority.Key()}, err
}

// CountHosts returns how often Publish calls reportHost.
func (p Publication) CountHosts() int { return len(p.certificates) }

// Report is the result of Publish.
type Report struct {
	HostCount    int `json:"host_count"`
	WrittenCount int `json:"written_count"`
}

// Publish writes the record of each host that does not have the current one, and calls reportHost for every host.
// It may be interrupted and repeated.
func (p Publication) Publish(ctx context.Context, store *records.Store, reportHost func()) (Report, error) {
	// The marker comes first, so that CheckActivation also notices an interrupted first publication.
	isWritten := func(document []byte) bool { return len(document) > 0 }
	encodeMarker := func() ([]byte, error) { return []byte(markerText), nil }
	if _, err := ensureRecord(ctx, store, markerKey, isWritten, encodeMarker); err != nil {
		return Report{}, err
	}
	var writtenCount atomic.Int64
	err := visitHosts(ctx, p.certificates, func(ctx context.Context, certificate issued.Certificate) error {
		defer reportHost()
		hasWritten, err := p.publishToHost(ctx, store, certificate)
		if hasWritten {
			writtenCount.Add(1)
		}
		return err
	})
	if err != nil {
		return Report{}, err
	}
	return Report{HostCount: len(p.certificates), WrittenCount: int(writtenCount.Load())}, nil
}

func (p Publication) publishToHost(ctx context.Context, store *records.Store, certificate issued.Certificate) (hasWritten bool, err error) {
	isCurrent := func(document []byte) bool {
		return hostupdate.IsCurrent(document, certificate.PEM, p.secrets, p.signingKey.Public().(ed25519.PublicKey))
	}
	signDocument := func() ([]byte, error) { return hostupdate.Sign(certificate.PEM, p.secrets, p.signingKey) }
	return ensureRecord(ctx, store, hostupdate.FormatKey(certificate.Identity), isCurrent, signDocument)
}

// ensureRecord stores the result of encodeDocument unless isCurrent accepts the record's value.
func ensureRecord(
	ctx context.Context, store *records.Store, key string, isCurrent func([]byte) bool, encodeDocument func() ([]byte, error),
) (hasWritten bool, err error) {
	// An interrupted write could otherwise still replace the document that this call accepts or stores.
	if _, err := store.FenceRecord(ctx, key); err != nil {
		return false, fmt.Errorf("write %s: %w", key, err)
	}
	document, err := readDocument(ctx, store, key)
	if err != nil || isCurrent(document) {
		return false, err
	}
	if document, err = encodeDocument(); err == nil {
		_, err = store.Write(ctx, records.WriteRequest{Key: key, Change: records.Put{Value: document}, IsBulk: true})
	}
	if err != nil {
		return false, fmt.Errorf("write %s: %w", key, err)
	}
	return true, nil
}

// readDocument returns nil for a value that does not decrypt, because a breached client may have stored anything.
func readDocument(ctx context.Context, store *records.Store, key string) ([]byte, error) {
	record, err := store.Read(ctx, key)
	if err != nil && !errors.Is(err, records.ErrUndecryptable) {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	return record.Value, nil
}

// CheckActivation returns an error if Publish has ever run in the cluster, but has not delivered keyID to every host.
// It reads each host's record, because the administrator may have issued certificates since the publication.
func CheckActivation(ctx context.Context, store *records.Store, keyID envelope.KeyID, admin config.Client) error {
	marker, err := store.Read(ctx, markerKey)
	if err != nil {
		return fmt.Errorf("cannot tell whether value key %s is published: %w", keyID, err)
	}
	if marker.Version.IsZero() {
		return nil
	}
	authority, err := admin.LoadAuthority()
	if err != nil {
		return err
	}
	issuer, err := provision.OpenIssuer(admin)
	if err != nil {
		return err
	}
	recipients, err := issuer.ListRecipients()
	if err != nil {
		return err
	}
	return visitHosts(ctx, recipients, func(ctx context.Context, certificate issued.Certificate) error {
		document, err := readDocument(ctx, store, hostupdate.FormatKey(certificate.Identity))
		if err == nil && !hostupdate.HasValueKey(document, keyID, authority.PublicKey()) {
			return fmt.Errorf("value key %s is not published to every host: %s lacks it", keyID, certificate.ID)
		}
		return err
	})
}

// visitHosts calls visit concurrently for each certificate, and stops at the first error.
func visitHosts(
	ctx context.Context, certificates []issued.Certificate, visit func(context.Context, issued.Certificate) error,
) error {
	hosts, hostsCtx := errgroup.WithContext(ctx)
	hosts.SetLimit(concurrency)
	for _, certificate := range certificates {
		if hostsCtx.Err() != nil {
			break
		}
		hosts.Go(func() error { return visit(hostsCtx, certificate) })
	}
	return errors.Join(hosts.Wait(), ctx.Err())
}
