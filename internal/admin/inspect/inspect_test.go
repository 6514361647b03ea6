package inspect

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

func TestVerdicts(t *testing.T) {
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	if err != nil {
		t.Fatal(err)
	}
	d := decoder{keyring, keyring.GetRecordID("key")}
	newReply := func(counter uint64, value string) *wire.Reply {
		version, stored := keyring.Seal(d.record, counter, 1, envelope.Plaintext{Key: "key", Writer: "client", Value: []byte(value)})
		return &wire.Reply{Committed: version, ValueVersion: version, Value: stored}
	}
	current, uncommitted := newReply(2, "current"), newReply(1, "old")
	uncommitted.Versions = []wire.Version{current.Committed}
	for _, test := range []struct {
		member                         memberReply
		expectedVerdict, expectedValue string
	}{
		{memberReply{reply: current}, VerdictAgrees, "current"},
		{memberReply{reply: uncommitted}, VerdictAgrees, "old"},
		{memberReply{reply: newReply(1, "old")}, VerdictBehind, "old"},
		{memberReply{reply: &wire.Reply{}}, VerdictBehind, ""},
		{memberReply{reply: newReply(3, "forged")}, VerdictOutvoted, "forged"},
		{memberReply{reply: &wire.Reply{Committed: current.Committed, ValueVersion: current.Committed, Value: []byte("altered")}}, VerdictCorrupt, ""},
		{memberReply{reply: &wire.Reply{Status: wire.StatusRecovering}}, VerdictRefused, ""},
		{memberReply{err: errors.New("timeout")}, VerdictUnreachable, ""},
	} {
		if actual := d.describeReplica(test.member, &current.Committed); actual.Verdict != test.expectedVerdict || string(actual.Value) != test.expectedValue {
			t.Errorf("verdict %s with value %q, expected %s with %q", actual.Verdict, actual.Value, test.expectedVerdict, test.expectedValue)
		}
	}
}

func TestPreviewEscapesControlCharacters(t *testing.T) {
	for value, expected := range map[string]string{`{"a":"ü"}`: "`{\"a\":\"ü\"}`", "a\tb": `"a\tb"`, "\x1b[2J": `"\x1b[2J"`, "\u202e": `"\u202e"`} {
		if actual := formatPreview([]byte(value)); actual != expected {
			t.Errorf("the preview of %q is %s, expected %s", value, actual, expected)
		}
	}
}
