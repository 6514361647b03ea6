package gateway

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	minTokenBytes     = 16
	defaultClientName = "default"
	byteOrderMark     = "\uFEFF"
)

type token struct {
	digest [sha256.Size]byte
	client string
}

// tokenSet holds the tokens of a token file, in which each line is "TOKEN" or
// "TOKEN CLIENT-NAME". Blank lines and lines that start with # are ignored.
type tokenSet struct {
	path   string
	tokens atomic.Pointer[[]token]
}

func loadTokens(path string) (*tokenSet, error) {
	s := &tokenSet{path: path}
	if _, err := s.reload(time.Now()); err != nil {
		return nil, err
	}
	if len(*s.tokens.Load()) == 0 {
		return nil, fmt.Errorf("token_file %s has no token", path)
	}
	return s, nil
}

// reload reads the file. Its valid lines take effect even beside an invalid one, which must not block a revocation.
func (s *tokenSet) reload(time.Time) (changed bool, err error) {
	content, err := os.ReadFile(s.path)
	if err != nil {
		return false, fmt.Errorf("token_file: %w", err)
	}
	tokens, err := parseTokens(string(content))
	if err != nil {
		err = fmt.Errorf("token_file %s: %w", s.path, err)
	}
	previous := s.tokens.Swap(&tokens)
	return previous != nil && !slices.Equal(*previous, tokens), err
}

// parseTokens returns the tokens of all valid lines, and the error of the first invalid one.
func parseTokens(content string) (tokens []token, err error) {
	for index, line := range strings.Split(strings.TrimPrefix(content, byteOrderMark), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		if len(fields[0]) < minTokenBytes {
			err = cmp.Or(err, fmt.Errorf("line %d: the token has %d bytes, expected at least %d; a line is TOKEN or TOKEN CLIENT-NAME", index+1, len(fields[0]), minTokenBytes))
			continue
		}
		client := defaultClientName
		if len(fields) > 1 {
			client = strings.Join(fields[1:], " ")
		}
		tokens = append(tokens, token{sha256.Sum256([]byte(fields[0])), client})
	}
	return tokens, err
}

// authenticate returns the client that an Authorization header identifies. It compares
// digests in constant time, so the time reveals neither a token's bytes nor its length.
func (s *tokenSet) authenticate(authorization string) (client string, ok bool) {
	scheme, credential, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return "", false
	}
	digest := sha256.Sum256([]byte(strings.TrimSpace(credential)))
	for _, candidate := range *s.tokens.Load() {
		if subtle.ConstantTimeCompare(digest[:], candidate.digest[:]) == 1 {
			client, ok = candidate.client, true
		}
	}
	return client, ok
}
