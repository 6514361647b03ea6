package token

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"reflect"
	"sync/atomic"
	"time"
)

// ErrUnknown means that no token has the secret.
var ErrUnknown = errors.New("the token is unknown or revoked")

// Set is the tokens of a running gateway. Calls of Reload must not overlap, but the other methods may run beside one.
type Set struct {
	tokenFile string
	unscoped  []Token // from the last time that tokenFile was readable or missing
	byDigest  atomic.Pointer[map[digest]*Token]
}

// LoadSet reads tokenFile and its directory. Both must be valid, and one must have a token.
func LoadSet(tokenFile string) (*Set, error) {
	s := &Set{tokenFile: tokenFile}
	if _, err := s.Reload(time.Now()); err != nil {
		return nil, err
	}
	if len(*s.byDigest.Load()) == 0 {
		return nil, fmt.Errorf("token_file %s has no token, and neither has %s; create one with 'maskstore token add'",
			tokenFile, GetDirectory(tokenFile))
	}
	return s, nil
}

// Reload is for reload.Poll. Valid tokens take effect even beside an invalid one, which must not block a revocation.
func (s *Set) Reload(time.Time) (changed bool, err error) {
	unscoped, err := readTokenFile(s.tokenFile)
	if _, isUnreadable := errors.AsType[*fs.PathError](err); !isUnreadable {
		s.unscoped = unscoped
	}
	tokens, directoryErr := mergeDirectory(s.unscoped, GetDirectory(s.tokenFile))
	byDigest := map[digest]*Token{}
	for _, token := range tokens {
		byDigest[token.digest] = &token
	}
	previous := s.byDigest.Swap(&byDigest)
	return previous != nil && !reflect.DeepEqual(*previous, byDigest), errors.Join(err, directoryErr)
}

// Authenticate returns the unexpired token that has secret. It looks up a hash, so its duration reveals no part of a secret.
func (s *Set) Authenticate(secret string, now time.Time) (*Token, error) {
	token := (*s.byDigest.Load())[sha256.Sum256([]byte(secret))]
	if token == nil {
		return nil, ErrUnknown
	}
	if token.IsExpired(now) {
		return nil, fmt.Errorf("the token %q expired at %s", token.Name, token.ExpiresAt.Format(time.RFC3339))
	}
	return token, nil
}

// All returns the tokens, expired ones included, in no order.
func (s *Set) All() iter.Seq[*Token] { return maps.Values(*s.byDigest.Load()) }
