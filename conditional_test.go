package maskstore_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore"
)

func testConditionalLifecycle(t *testing.T, config maskstore.Config) {
	client, ctx, key := openClient(t, config), t.Context(), t.Name()
	var previous maskstore.Version
	for _, size := range []int{0, 2048, 40_000, maskstore.MaxValueBytes} {
		value := bytes.Repeat([]byte{byte(size >> 8)}, size)
		version := must(client.PutIf(ctx, key, must(maskstore.ParseVersion(previous.String())), value))
		checkError(t, getError(client.PutIf(ctx, key, previous, nil)), maskstore.ErrConflict)
		checkError(t, getError(client.DeleteIf(ctx, key, previous)), maskstore.ErrConflict)
		checkValue(t, client, key, value)
		if record := must(client.Get(ctx, key)); record.Version != version || record.Writer == "" || version.Compare(previous) <= 0 {
			t.Errorf("read version %v by %q, expected %v, above %v", record.Version, record.Writer, version, previous)
		}
		previous = version
	}

	absent := must(client.DeleteIf(ctx, key, previous))
	checkError(t, getError(client.Get(ctx, key)), maskstore.ErrNotFound)
	checkError(t, getError(client.PutIf(ctx, key, previous, nil)), maskstore.ErrConflict)
	previous = must(client.PutIf(ctx, key, absent, []byte("same")))

	// A blind write of the same value is another version.
	blind := must(client.Put(ctx, key, []byte("same")))
	checkError(t, getError(client.PutIf(ctx, key, previous, nil)), maskstore.ErrConflict)
	must(client.PutIf(ctx, key, must(maskstore.ParseVersion(blind.String())), []byte("after Put")))
	must(client.PutIf(ctx, key, must(client.Delete(ctx, key)), []byte("after Delete")))
	checkValue(t, client, key, []byte("after Delete"))
}

func testInventedVersionBlocksNothing(t *testing.T, config maskstore.Config) {
	client, invented := openClient(t, config), must(maskstore.ParseVersion("9000001-1-00000000000000ff-7"))
	checkError(t, getError(client.PutIf(t.Context(), t.Name(), invented, nil)), maskstore.ErrConflict)
	must(client.PutIf(t.Context(), t.Name(), maskstore.Version{}, nil))
}

func testUpdateRetriesWithNewerValue(t *testing.T, config maskstore.Config) {
	client, ctx, key := openClient(t, config), t.Context(), t.Name()
	absent := must(client.Delete(ctx, key))
	record := must(client.Update(ctx, key, func(current []byte, exists bool) ([]byte, error) {
		if !exists {
			must(client.PutIf(ctx, key, absent, []byte("latex,")))
		}
		return append(current, "penicillin"...), nil
	}))
	checkValue(t, client, key, []byte("latex,penicillin"))

	errRefused := errors.New("refused")
	checkError(t, getError(client.Update(ctx, key, func([]byte, bool) ([]byte, error) { return nil, errRefused })), errRefused)
	checkError(t, getError(client.Update(ctx, key, func([]byte, bool) ([]byte, error) {
		return make([]byte, maskstore.MaxValueBytes+1), nil
	})), maskstore.ErrValueTooLarge)
	if stored := must(client.Get(ctx, key)); stored.Version != record.Version || stored.Writer != record.Writer || !bytes.Equal(stored.Value, record.Value) {
		t.Errorf("Update returned %+v, expected %+v", record, stored)
	}
}

// Six servers decide the read, but cannot store the promise. The promise's outcome is unknown, and the call's is not.
func testFailedPromiseIsUnavailable(t *testing.T, config maskstore.Config) {
	limited := config
	limited.Dialer = limitDialer(6)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := openClient(t, limited).PutIf(ctx, t.Name(), maskstore.Version{}, []byte("failed"))
	checkError(t, err, maskstore.ErrUnavailable)
	checkError(t, err, context.DeadlineExceeded)
	if errors.Is(err, maskstore.ErrOutcomeUnknown) {
		t.Errorf("error %q also matches ErrOutcomeUnknown", err)
	}
	must(openClient(t, config).PutIf(t.Context(), t.Name(), maskstore.Version{}, []byte("value")))
}

func TestParseVersionAcceptsOnlyCanonicalText(t *testing.T) {
	for _, text := range []string{
		"0-0-0000000000000000", "7-9-00d068b6a553b13b", "0--5-ffffffffffffffff", "1-0-0000000000000000-1",
		"1-0-0000000000000000-1-00c4e1f7a2d95c38", "3-17-00d068b6a553b13b-18446744073709551615-ffffffffffffffff",
	} {
		if version, err := maskstore.ParseVersion(text); err != nil || version.String() != text {
			t.Errorf("ParseVersion(%q) returned %v and %v", text, version, err)
		}
	}
	for _, text := range []string{
		"", "7", "7-9", "7-9-d068b6a553b13b", "07-9-00d068b6a553b13b", "7-9-00d068b6a553b13b-", "7-9-00d068b6a553b13b-0",
		"7-9-00d068b6a553b13b-1-01000000000000000000000000000003", "-7-9-00d068b6a553b13b", "18446744073709551616-9-00d068b6a553b13b",
		"7-9-00d068b6a553b13b-0-00c4e1f7a2d95c38", "7-9-00d068b6a553b13b-1-", "7-9-00d068b6a553b13b-1-c4e1f7a2d95c38",
		"7-9-00d068b6a553b13b-1-0000000000000000", "7-9-00d068b6a553b13b-1-00c4e1f7a2d95c38-1",
	} {
		checkError(t, getError(maskstore.ParseVersion(text)), maskstore.ErrInvalidVersion)
	}
}

// createAndDelete is an attempt that has taken effect, and another client's deletion of its value.
func createAndDelete(t *testing.T, client *maskstore.Client, expected maskstore.Version) {
	must(client.DeleteIf(t.Context(), t.Name(), must(client.PutIf(t.Context(), t.Name(), expected, []byte("warfarin")))))
}

func testRepeatedCreationAppliesOnce(t *testing.T, config maskstore.Config) {
	client := openClient(t, config)
	for range 2 { // The record is first never written, and then deleted.
		absent, err := client.Get(t.Context(), t.Name())
		checkError(t, err, maskstore.ErrNotFound)
		expected := must(maskstore.ParseVersion(absent.Version.String()))
		createAndDelete(t, client, expected)
		checkError(t, getError(client.PutIf(t.Context(), t.Name(), expected, []byte("warfarin"))), maskstore.ErrConflict)
	}
}

func testRepeatedCreationWithZeroVersionAppliesOnce(t *testing.T, config maskstore.Config) {
	client := openClient(t, config)
	createAndDelete(t, client, maskstore.Version{})
	checkError(t, getError(client.PutIf(t.Context(), t.Name(), maskstore.Version{}, []byte("warfarin"))), maskstore.ErrConflict)
	checkError(t, getError(client.Get(t.Context(), t.Name())), maskstore.ErrNotFound)
}
