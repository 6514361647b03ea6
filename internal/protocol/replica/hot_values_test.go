package replica

import (
	"bytes"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestOnlyRedundantCopiesOfAHotValueAreOmitted(t *testing.T) {
	for name, test := range map[string]struct {
		valueBytes                         int
		interval                           time.Duration
		role                               pki.Role
		isSmallValueOnly, requiresRelease8 bool
		isHot, hasValue                    bool
	}{
		"hot":                {20_000, time.Millisecond, pki.RoleClient, true, true, true, false},
		"single provider":    {20_000, time.Millisecond, pki.RoleClient, false, true, true, true},
		"rarely read":        {20_000, time.Second / 10, pki.RoleClient, true, true, false, true},
		"small":              {wire.MaxRedundantValueBytes, time.Millisecond, pki.RoleClient, true, true, false, true},
		"agent":              {20_000, time.Millisecond, pki.RoleRepair, true, true, false, true},
		"during the upgrade": {20_000, time.Millisecond, pki.RoleClient, true, false, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newOptions(t))
			w := newWriteWithValue(1, 1, bytes.Repeat([]byte{1}, test.valueBytes))
			f.storeAndCommit(w)
			if f.Map().Release8Epoch = 0; test.requiresRelease8 {
				f.Map().Release8Epoch = 1
			}
			var reply *wire.Reply
			for range 100 {
				f.now += test.interval
				request := wire.Request{Kind: wire.KindRead, Record: w.record, ValueChoice: wire.ValueHighest, SmallValueOnly: test.isSmallValueOnly}
				reply = f.send(test.role, request).reply
			}
			requireEqual(t, "IsHot", reply.IsHot, test.isHot)
			requireEqual(t, "the presence of the value", len(reply.Value) > 0, test.hasValue)
		})
	}
}

func TestColdRecordsDoNotDisplaceTheRateOfAHotOne(t *testing.T) {
	var rates readRates
	var hotRate float64
	for index := range 3000 {
		now := time.Duration(index) * time.Millisecond
		hotRate = rates.recordRead(now, wire.RecordID{})
		if index%10 == 9 {
			requireEqual(t, "the rate of a cold record", rates.recordRead(now, wire.RecordID{0: 1, 1: byte(index)}), 1.0)
		}
	}
	if hotRate < 800 || hotRate > 1000 {
		t.Errorf("the rate is %.0f, expected 800 to 1000", hotRate)
	}
}

func TestFetchReturnsAPartOnlyIfItFitsInAMessage(t *testing.T) {
	f, value := startFixture(t, newOptions(t)), bytes.Repeat([]byte("0123456"), 25_000)
	w := newWriteWithValue(1, 1, value)
	f.storeAndCommit(w)
	for count, expected := range map[uint8][]byte{2: nil, 3: value, 4: value} {
		var received []byte
		for index := range count {
			request := wire.Request{Kind: wire.KindFetch, Record: w.record, Versions: []wire.Version{w.version}, ValueChoice: wire.ValueHighest}
			request.ValuePart = wire.ValuePart{Index: index, Count: count}
			received = append(received, f.call(request).Value...)
		}
		if !bytes.Equal(received, expected) {
			t.Errorf("%d parts have %d bytes, expected %d", count, len(received), len(expected))
		}
	}
}
