package access

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func listRequestKinds() (kinds []wire.Kind) {
	for number := range 256 {
		kind := wire.Kind(number)
		if !strings.HasPrefix(kind.String(), "unknown") && kind != wire.KindFollowUp {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

func TestEveryKindOfRequestHasARow(t *testing.T) {
	for _, kind := range listRequestKinds() {
		if permittedSenders[kind] == 0 {
			t.Errorf("permittedSenders has no row for %v", kind)
		}
	}
}

func TestServersAndPrivilegedCookiesMaySendNothing(t *testing.T) {
	for _, principal := range []Principal{
		{}, {Role: pki.RoleServer}, {Role: pki.RoleAdmin, UsesDatagrams: true}, {Role: pki.RoleRepair, UsesDatagrams: true},
	} {
		for _, kind := range listRequestKinds() {
			if IsAuthorized(principal, &wire.Request{Kind: kind}) {
				t.Errorf("%+v may send %v", principal, kind)
			}
		}
	}
}

func TestDatagramsCarryOnlyRecordRequestsAndExchanges(t *testing.T) {
	for _, kind := range listRequestKinds() {
		expected := kind.IsRecordRequest() || kind == wire.KindExchange
		actual := IsAuthorized(Principal{Role: pki.RoleClient, UsesDatagrams: true}, &wire.Request{Kind: kind})
		if actual != expected {
			t.Errorf("IsAuthorized is %t for %v in a datagram, expected %t", actual, kind, expected)
		}
	}
}

func TestClientsOnlyReadAReservedRecord(t *testing.T) {
	for _, kind := range listRequestKinds() {
		request := &wire.Request{Kind: kind, Record: wire.RecordID{1}.Reserve()}
		expected := kind == wire.KindRead || kind == wire.KindFetch
		for _, usesDatagrams := range []bool{false, true} {
			if actual := IsAuthorized(Principal{Role: pki.RoleClient, UsesDatagrams: usesDatagrams}, request); actual != expected {
				t.Errorf("IsAuthorized is %t for a client's %v, expected %t", actual, kind, expected)
			}
		}
		if kind.IsRecordRequest() && !IsAuthorized(Principal{Role: pki.RoleAdmin}, request) {
			t.Errorf("the administrator may not send %v", kind)
		}
	}
}
