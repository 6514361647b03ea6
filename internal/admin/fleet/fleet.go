// Package fleet publishes each client's certificate and the value keys in the cluster (docs/fleet-updates.md).
package fleet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/hostupdate"
)

const (
	// markerKey names a record that exists once a publication has begun. It is absent in a cluster that distributes files.
	markerKey  = envelope.HostKeyPrefix + "summary"
	markerText = "maskstore-publication/1\n"

	concurrency = 256
)

// Publication is what Publish delivers, and to whom.
type Publication struct {
	// WithdrawsKeys lets Publish replace a record that has a key which the secrets lack.
	WithdrawsKeys bool

	certificates    []issued.Certificate // without their PEM
	loadCertificate func(issued.Certificate) (issued.Certificate, error)
	secrets         *envelope.Secrets
	keyIDText       string // names the value keys of secrets
	signingKey      ed25519.PrivateKey
	isRecipient     func(issued.Certificate) bool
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
	if err != nil {
		return Publication{}, err
	}
	return Publication{
		certificates: certificates, loadCertificate: issuer.LoadCertificate, isRecipient: issuer.IsRecipient,
		secrets: secrets, keyIDText: fmt.Sprint(secrets.ListValueKeyIDs()), signingKey: authority.Key(),
	}, nil
}

// CountHosts returns the number of hosts that the administrator's directory has. Publish may find more.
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
	err := extendRecord(ctx, store, markerKey, func(document []byte) ([]byte, error) {
		if len(document) > 0 {
			return nil, nil
		}
		return []byte(markerText), nil
	})
	if err == nil {
		err = addToIndex(ctx, store, p.certificates, p.signingKey)
	}
	if err != nil {
		return Report{}, err
	}
	hosts, err := addPublishedHosts(ctx, store, p.certificates, p.getAuthorityKey(), p.isRecipient)
	if err != nil {
		return Report{}, err
	}
	outdated, receipts, err := p.findOutdatedHosts(ctx, store, hosts, reportHost)
	if err == nil {
		err = p.saveReceipts(ctx, store, outdated, receipts)
	}
	if err != nil {
		return Report{}, err
	}
	var writtenCount atomic.Int64
	err = visitConcurrently(ctx, outdated, concurrency, func(ctx context.Context, host issued.Certificate) error {
		defer reportHost()
		hasWritten, err := p.updateHost(ctx, store, host, receipts)
		if hasWritten {
			writtenCount.Add(1)
		}
		return err
	})
	if err == nil {
		err = p.saveReceipts(ctx, store, outdated, receipts)
	}
	if err != nil {
		return Report{}, err
	}
	return Report{HostCount: len(hosts), WrittenCount: int(writtenCount.Load())}, nil
}

// updateHost adds a receipt unless the record keeps a later certificate, which may be revoked before the next publication.
func (p Publication) updateHost(ctx context.Context, store *records.Store, host issued.Certificate, receipts *receiptSet) (hasWritten bool, err error) {
	if host, err = p.loadCertificate(host); err != nil {
		return false, err
	}
	key, deliveredSerial := hostupdate.FormatKey(host.Identity), ""
	version, hasWritten, err := updateRecord(ctx, store, key, func(document []byte) (successor []byte, err error) {
		successor, deliveredSerial, err = p.mergeDocument(document, host)
		return successor, err
	})
	if err == nil && deliveredSerial == host.Serial {
		receipts.add(getShard(key), p.computeReceipt(host, version))
	}
	return hasWritten, err
}

func (p Publication) getAuthorityKey() ed25519.PublicKey {
	return p.signingKey.Public().(ed25519.PublicKey)
}

// publishedUpdate is what a host's record delivers.
type publishedUpdate struct {
	certificate issued.Certificate
	keyIDs      []envelope.KeyID
}

func parsePublished(document []byte, authorityKey ed25519.PublicKey) (published publishedUpdate, isSigned bool) {
	certificatePEM, keyIDs, err := hostupdate.Describe(document, authorityKey)
	if err != nil {
		return published, false
	}
	identity, publicKey, err := pki.ParseCertificate(certificatePEM)
	return publishedUpdate{issued.Certificate{Identity: identity, PublicKey: publicKey, PEM: certificatePEM}, keyIDs}, err == nil
}

// mergeDocument returns the successor of a host's document, or nil if that has all that p delivers. A slower or restored
// publisher therefore withdraws neither a renewal nor a key. serial is that of the certificate in the resulting document.
func (p Publication) mergeDocument(document []byte, certificate issued.Certificate) (successor []byte, serial string, err error) {
	published, isSigned := parsePublished(document, p.getAuthorityKey())
	// A breached client may have copied another host's document.
	if !isSigned || hostupdate.FormatKey(published.certificate.Identity) != hostupdate.FormatKey(certificate.Identity) {
		successor, err = hostupdate.Sign(certificate.PEM, p.secrets, p.signingKey)
		return successor, certificate.Serial, err
	}
	isRenewal := certificate.NotAfter.After(published.certificate.NotAfter) || !p.isRecipient(published.certificate)
	if !isRenewal {
		certificate = published.certificate
	}
	keyIDs := p.secrets.ListValueKeyIDs()
	addsKey := slices.ContainsFunc(keyIDs, func(id envelope.KeyID) bool { return !slices.Contains(published.keyIDs, id) })
	dropsKey := slices.ContainsFunc(published.keyIDs, func(id envelope.KeyID) bool { return !slices.Contains(keyIDs, id) })
	switch {
	case !addsKey && !isRenewal:
		return nil, certificate.Serial, nil
	case dropsKey && !p.WithdrawsKeys:
		return nil, "", fmt.Errorf("it has the value keys %v, and the secrets file had only %v at the start; "+
			"if the directory that added the others is lost, pass --withdraw-keys", published.keyIDs, keyIDs)
	}
	successor, err = hostupdate.Sign(certificate.PEM, p.secrets, p.signingKey)
	return successor, certificate.Serial, err
}

// extendRecord is updateRecord for a document to which publications only add, so that it needs no fence if it is current.
func extendRecord(ctx context.Context, store *records.Store, key string, getSuccessor func(document []byte) ([]byte, error)) error {
	current, version, err := readDocument(ctx, store, key)
	if err != nil {
		return err
	}
	if document, err := getSuccessor(current); err != nil || (document == nil && !version.IsZero()) {
		return err
	}
	_, _, err = updateRecord(ctx, store, key, getSuccessor)
	return err
}

// updateRecord stores the result of getSuccessor unless that is nil, and calls it again if another write intervenes.
// It returns the version that the record then has.
func updateRecord(
	ctx context.Context, store *records.Store, key string, getSuccessor func(document []byte) ([]byte, error),
) (_ wire.Version, hasWritten bool, _ error) {
	for {
		storedKey := store.ResolveHostKey(key)
		// An interrupted write could otherwise still replace the document that this call accepts.
		if _, err := store.FenceRecord(ctx, storedKey); err != nil {
			return wire.Version{}, false, fmt.Errorf("write %s: %w", key, err)
		}
		current, version, err := readDocument(ctx, store, key)
		if err != nil {
			return version, false, err
		}
		document, err := getSuccessor(current)
		if document == nil && version.IsZero() { // The document moves to its reserved record.
			document = current
		}
		if err == nil && document == nil {
			return version, false, nil
		}
		if err == nil {
			version, err = store.Replace(ctx, version, envelope.Plaintext{Key: storedKey, Value: document})
		}
		if err == nil {
			return version, true, nil
		} else if !errors.Is(err, records.ErrConflict) {
			return version, false, fmt.Errorf("write %s: %w", key, err)
		}
	}
}

// readDocument returns the document of key, and the version of the record at store.ResolveHostKey(key). While that is
// absent, the document is that of a publication before the upgrade to 0.8.0. It is nil if it does not decrypt,
// because a breached client may have stored anything there.
func readDocument(ctx context.Context, store *records.Store, key string) ([]byte, wire.Version, error) {
	storedKey := store.ResolveHostKey(key)
	record, err := store.Read(ctx, storedKey)
	version := record.Version
	if err == nil && version.IsZero() && storedKey != key {
		record, err = store.Read(ctx, key)
	}
	if err != nil && !errors.Is(err, records.ErrUndecryptable) {
		return nil, version, fmt.Errorf("read %s: %w", key, err)
	}
	return record.Value, version, nil
}

// CheckActivation returns an error if Publish may have run in the cluster, but has not delivered keyID to every host.
// It reads each host's record, because the administrator may have issued certificates since the publication.
func CheckActivation(ctx context.Context, store *records.Store, keyID envelope.KeyID, admin config.Client) error {
	marker, err := store.Read(ctx, store.ResolveHostKey(markerKey))
	if err == nil && marker.Version.IsZero() {
		marker, err = store.Read(ctx, markerKey)
	}
	if err != nil {
		return fmt.Errorf("cannot tell whether value key %s is published: %w", keyID, err)
	}
	issuer, err := provision.OpenIssuer(admin)
	if err != nil {
		return err
	}
	// A recovery may have lost the marker, and no backup has it.
	if marker.Version.IsZero() && issuer.Map().Recovery.RecoveredEpoch == 0 {
		return nil
	}
	authority, err := admin.LoadAuthority()
	if err != nil {
		return err
	}
	recipients, err := issuer.ListRecipients()
	if err == nil {
		recipients, err = addPublishedHosts(ctx, store, recipients, authority.PublicKey(), issuer.IsRecipient)
	}
	if err != nil {
		return err
	}
	return visitConcurrently(ctx, recipients, concurrency, func(ctx context.Context, certificate issued.Certificate) error {
		key := hostupdate.FormatKey(certificate.Identity)
		document, _, err := readDocument(ctx, store, key)
		published, _ := parsePublished(document, authority.PublicKey())
		if err == nil && (!slices.Contains(published.keyIDs, keyID) || hostupdate.FormatKey(published.certificate.Identity) != key) {
			return fmt.Errorf("value key %s is not published to every host: %s lacks it", keyID, certificate.ID)
		}
		return err
	})
}

// visitConcurrently calls visit for each of items, and stops at the first error.
func visitConcurrently[Item any](ctx context.Context, items []Item, limit int, visit func(context.Context, Item) error) error {
	visits, visitsCtx := errgroup.WithContext(ctx)
	visits.SetLimit(limit)
	for _, item := range items {
		if visitsCtx.Err() != nil {
			break
		}
		visits.Go(func() error { return visit(visitsCtx, item) })
	}
	return errors.Join(visits.Wait(), ctx.Err())
}
