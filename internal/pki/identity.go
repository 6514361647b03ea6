// Package pki issues and checks the certificates that authenticate every connection.
//
// A certificate's subject holds one identity: the common name is the ID, the organizational
// unit is the role and the locality is the site. It holds no address, so a host may move.
// The subject's serial number attribute, if present, is Identity.PostdatedTo in Unix seconds.
package pki

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	// ExpiryWarningPeriod is how long before its expiry a certificate causes warnings.
	ExpiryWarningPeriod = 30 * 24 * time.Hour
	// ClockSkewAllowance is how long before its issuance a certificate is valid.
	ClockSkewAllowance = time.Hour
	// maxNameBytes is X.509's limit for a common name.
	maxNameBytes = 64
)

// Role determines which requests a certificate may send. The zero Role permits nothing.
type Role uint8

// The roles.
const (
	RoleServer Role = iota + 1
	RoleClient
	RoleRepair
	RoleAdmin
)

var roleNames = []string{RoleServer: "server", RoleClient: "client", RoleRepair: "repair", RoleAdmin: "admin"}

func (r Role) String() string {
	if r < RoleServer || r > RoleAdmin {
		return fmt.Sprintf("unknown(%d)", uint8(r))
	}
	return roleNames[r]
}

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	if index := slices.Index(roleNames, strings.ToLower(name)); index > 0 {
		return Role(index), nil
	}
	return 0, fmt.Errorf("role is %q, expected server, client, repair or admin", name)
}

// MarshalText returns the role's name.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (r *Role) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRole(string(text))
	return err
}

// Identity is what a certificate states about its holder.
type Identity struct {
	ID        string    `json:"id"`
	Site      string    `json:"site"` // required for a server
	Role      Role      `json:"role"`
	Serial    string    `json:"serial"` // lowercase hexadecimal
	NotBefore time.Time `json:"not_before"`
	NotAfter  time.Time `json:"not_after"`
	KeyHash   KeyHash   `json:"-"` // may be zero in a saved cookie
	// PostdatedTo, if set, is the time of issuance for revocations. It lets a certificate follow a cutoff that is still ahead.
	PostdatedTo time.Time `json:"postdated_to,omitzero"`
	// HoldsAuthorityKey is true for a peer that has called Credentials.UseAuthorityKey.
	HoldsAuthorityKey bool `json:"-"`
}

// KeyHash identifies a public key.
type KeyHash [12]byte

// HashPublicKey returns the start of the key's SHA-256.
func HashPublicKey(publicKey ed25519.PublicKey) KeyHash {
	digest := sha256.Sum256(publicKey)
	return KeyHash(digest[:])
}

// IssuedAt returns the time of issuance, truncated to a second.
func (i Identity) IssuedAt() time.Time {
	if !i.PostdatedTo.IsZero() {
		return i.PostdatedTo
	}
	return i.NotBefore.Add(ClockSkewAllowance)
}

// ExpiresSoon reports whether the certificate expires within ExpiryWarningPeriod of now.
func (i Identity) ExpiresSoon(now time.Time) bool {
	return i.NotAfter.Sub(now) < ExpiryWarningPeriod
}

// CheckValidity returns an error if now is outside the certificate's validity period.
func (i Identity) CheckValidity(now time.Time) error {
	if now.Before(i.NotBefore) || now.After(i.NotAfter) {
		return fmt.Errorf("certificate of %s %q is valid from %s to %s, but the time is %s", i.Role, i.ID,
			i.NotBefore.Format(time.RFC3339), i.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// Validate checks ID, Site and Role.
func (i Identity) Validate() error {
	if _, err := ParseRole(i.Role.String()); err != nil {
		return err
	}
	if err := ValidateID(i.ID); err != nil {
		return err
	}
	if i.Site == "" && i.Role != RoleServer {
		return nil
	}
	return ValidateSite(i.Site)
}

// ValidateID checks that id is safe as a file name and as a command argument.
func ValidateID(id string) error {
	isValid := id != "" && len(id) <= maxNameBytes
	for index, character := range id {
		isAlphanumeric := character < utf8.RuneSelf && (unicode.IsLetter(character) || unicode.IsDigit(character))
		isValid = isValid && (isAlphanumeric || index > 0 && strings.ContainsRune("._-", character))
	}
	if !isValid {
		return fmt.Errorf("id is %q, expected 1 to %d ASCII letters, digits, '.', '_' or '-', starting with a letter or digit", id, maxNameBytes)
	}
	return nil
}

// ValidateSite checks that site is a printable name without surrounding spaces.
func ValidateSite(site string) error { return ValidateName("site", site) }

// ValidateName is ValidateSite for a name that errors call field.
func ValidateName(field, name string) error {
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) || character == utf8.RuneError }
	if name == "" || len(name) > maxNameBytes || name != strings.TrimSpace(name) || strings.ContainsFunc(name, isUnprintable) {
		return fmt.Errorf("%s is %q, expected 1 to %d bytes of printable UTF-8 without surrounding spaces", field, name, maxNameBytes)
	}
	return nil
}

// GetPeerIdentity returns the identity that the peer proved in a handshake under one of this package's configurations.
func GetPeerIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("peer presented no certificate")
	}
	return getIdentity(state.PeerCertificates[0])
}

func getIdentity(certificate *x509.Certificate) (Identity, error) {
	identity, err := parseSubject(certificate.Subject)
	if err != nil {
		return Identity{}, err
	}
	identity.Serial = certificate.SerialNumber.Text(16)
	identity.NotBefore, identity.NotAfter = certificate.NotBefore, certificate.NotAfter
	if seconds, err := strconv.ParseInt(certificate.Subject.SerialNumber, 10, 64); err == nil {
		identity.PostdatedTo = time.Unix(seconds, 0).UTC()
	}
	if publicKey, ok := certificate.PublicKey.(ed25519.PublicKey); ok {
		identity.KeyHash = HashPublicKey(publicKey)
	}
	if len(certificate.SubjectKeyId) == len(identity.KeyHash) {
		identity.KeyHash, identity.HoldsAuthorityKey = KeyHash(certificate.SubjectKeyId), true
	}
	return identity, nil
}

func parseSubject(subject pkix.Name) (Identity, error) {
	if len(subject.OrganizationalUnit) != 1 || len(subject.Locality) > 1 {
		return Identity{}, fmt.Errorf("subject is %q, expected one role (OU) and at most one site (L)", subject)
	}
	role, err := ParseRole(subject.OrganizationalUnit[0])
	if err != nil {
		return Identity{}, err
	}
	identity := Identity{ID: subject.CommonName, Site: strings.Join(subject.Locality, ""), Role: role}
	return identity, identity.Validate()
}

func (i Identity) getSubject() pkix.Name {
	subject := pkix.Name{CommonName: i.ID, OrganizationalUnit: []string{i.Role.String()}}
	if i.Site != "" {
		subject.Locality = []string{i.Site}
	}
	if !i.PostdatedTo.IsZero() {
		subject.SerialNumber = strconv.FormatInt(i.PostdatedTo.Unix(), 10)
	}
	return subject
}
