package records

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"unicode/utf8"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// ReservedKeyPrefix begins the key of every record that import and restore keep for themselves.
const ReservedKeyPrefix = "maskstore/import/"

// WriteRequest describes one write. Only Key and Change are required.
type WriteRequest struct {
	Key       string
	Change    Change
	Condition Condition
	// RequestID, unless empty, is shared by all copies of a request that its caller or a proxy may repeat.
	// Of the requests with the same RequestID, Key, Change and Condition, at most one takes effect.
	RequestID string
	// Tag, unless empty, marks an Update without a RequestID or a Condition, and sets Record.HasTag for later ones with
	// the same Tag, whatever replaces the value meanwhile. Unlike a RequestID, it leaves a repetition's result to Func.
	Tag string
	// IsErrorFinal keeps an Update without a Condition from calling Func after an error; see proposer.Request.
	IsErrorFinal bool
	// Actor names the person or program for whom the caller writes. The history shows it.
	Actor string
	// Guard, unless nil, is called after the write has selected its version and before it sends its
	// value. An error ends the write. So a write that begins after that error never precedes this one.
	Guard func() error
	// ValueGuard may be nil.
	ValueGuard *ValueGuard
	// MemoryLimit, unless nil, bounds the memory for the values that the write reads or patches.
	MemoryLimit *MemoryLimit
	// IsBulk marks a write of import, restore or fleet publish. It may use a reserved key, and the
	// result of its Update has its own writer and provenance.
	IsBulk bool
	// FollowsLostWrites marks a restore's write after a recovery. The value may include the effect of
	// requests whose IDs the recovery has lost.
	FollowsLostWrites bool
	// RestoredRequests is the Record.Requests of a restored value.
	RestoredRequests []requesttable.Request

	// replacesUndecryptable lets import and restore repair a value that does not decrypt. The Change must not use that value.
	replacesUndecryptable bool
}

// Change is a Put, a Delete, a Patch or an Update.
type Change interface {
	// describeContent returns what distinguishes two requests with the same RequestID.
	describeContent() (operation string, body []byte)
}

type (
	// Put replaces the value.
	Put struct{ Value []byte }
	// Delete writes a tombstone.
	Delete struct{}
	// Patch applies a JSON Patch. Without a Condition, one version may include the patches of many callers.
	Patch struct{ Text []byte }
	// Update stores the result of Func, which is called again if another write intervenes.
	// Only the result of the last call can take effect. An error of Func ends the write, after an empty ballot.
	// So the caller may report success for it: no earlier failed write can replace the value that Func has seen.
	// If another write preempts that ballot, Func is called again, unless the request has IsErrorFinal.
	Update struct {
		Func func(current Record) (envelope.Plaintext, error)
	}
)

func (p Put) describeContent() (string, []byte)   { return "put", p.Value }
func (Delete) describeContent() (string, []byte)  { return "delete", nil }
func (p Patch) describeContent() (string, []byte) { return "patch", p.Text }
func (Update) describeContent() (string, []byte)  { return "update", nil }

// Condition restricts the versions that a write may replace. The zero Condition always holds.
type Condition struct {
	// Holds, unless nil, tests the record's version, which is NeverWritten before its first write.
	Holds func(current wire.Version, exists bool) bool
	// OnlyVersion, unless zero, is the only version for which Holds can be true.
	OnlyVersion wire.Version
	// IsValueKnown means that the caller has seen the value of every version for which Holds is true.
	IsValueKnown bool
	// IfMatch and IfNoneMatch state the condition as the entity tags of those HTTP headers.
	// They only distinguish two requests with the same RequestID.
	IfMatch, IfNoneMatch []string
}

// NeverWritten names the absence of a record before its first write.
var NeverWritten = wire.Version{Digest: [32]byte{7: 1}}

// RequireVersion returns the Condition that holds only for expected. A zero expected means NeverWritten.
func RequireVersion(expected wire.Version) Condition {
	expected = cmp.Or(expected, NeverWritten)
	// expected may have been parsed from its text, and then lacks most of its digest.
	text := expected.String()
	return Condition{
		Holds:        func(current wire.Version, _ bool) bool { return current.String() == text },
		OnlyVersion:  expected,
		IsValueKnown: true,
		IfMatch:      []string{`"` + text + `"`},
	}
}

func (c Condition) holdsFor(current Record) bool {
	return c.Holds == nil || c.Holds(cmp.Or(current.Version, NeverWritten), current.Exists())
}

// formatIdentity returns the text that the copies of r with the same spelling share. It includes the content, so that a reused
// RequestID never acknowledges another edit. It is no valid key, because it is hashed like one.
// Its hash is stored with the record, so its format must not change.
func (r *WriteRequest) formatIdentity() string {
	operation, body := r.Change.describeContent()
	return fmt.Sprintf("\xff%q %s %q %q %x",
		r.RequestID, operation, r.Condition.IfMatch, r.Condition.IfNoneMatch, sha256.Sum256(body))
}

// ValidateKey returns an error that wraps ErrInvalidKey unless key can name a record.
func ValidateKey(key string) error {
	if len(key) == 0 || len(key) > wire.MaxKeyBytes {
		return fmt.Errorf("%w: length is %d bytes, expected 1 to %d", ErrInvalidKey, len(key), wire.MaxKeyBytes)
	}
	if !utf8.ValidString(key) {
		return fmt.Errorf("%w: not valid UTF-8", ErrInvalidKey)
	}
	return nil
}

// ValidateWritableKey is ValidateKey, and also refuses the keys that only the administrator's commands may write.
func ValidateWritableKey(key string) error {
	if strings.HasPrefix(key, ReservedKeyPrefix) {
		return fmt.Errorf("%w: only import and restore may write a key that begins with %q", ErrInvalidKey, ReservedKeyPrefix)
	}
	if strings.HasPrefix(key, envelope.HostKeyPrefix) {
		return fmt.Errorf("%w: only fleet publish and restore may write a key that begins with %q", ErrInvalidKey, envelope.HostKeyPrefix)
	}
	return ValidateKey(key)
}
