package wire

import "testing"

func TestProtocolsNameTheirRevisions(t *testing.T) {
	for protocol, expected := range map[string]Revision{"maskstore/5": 5, "maskstore/4": 0, "maskstore/1": 0, "": 0} {
		if revision, isKnown := ParseProtocol(protocol); revision != expected || isKnown != (expected != 0) {
			t.Errorf("protocol %q has revision %d, expected %d", protocol, revision, expected)
		}
	}
}

func TestRequestForInspectionsNeedsNoFurtherByte(t *testing.T) {
	const queryBytes = HeaderBytes + 53
	var request Request
	frame := AppendRequest(nil, &Request{Kind: KindQuery, ID: 7, AsksInspections: true})
	err := DecodeRequest(frame[HeaderBytes:], &request)
	if err != nil || len(frame) != queryBytes || !request.AsksInspections || request.ID != 7 {
		t.Errorf("%d bytes decode to %+v with error %v, expected %d bytes and the same request", len(frame), request, err, queryBytes)
	}
}

func TestTrailingFieldsAreDecoded(t *testing.T) {
	var decoded Reply
	status := &Reply{Kind: KindStatus, Control: &ControlReply{Server: ServerStatus{Release: "1.2.3"}}}
	if err := DecodeReply(AppendReply(nil, status)[HeaderBytes:], &decoded); err != nil || decoded.Control.Server.Release != "1.2.3" {
		t.Errorf("decoded %+v with error %v, expected release 1.2.3", decoded.Control, err)
	}
	list := &Reply{Kind: KindList, Control: &ControlReply{Entries: []ListEntry{{}}, HasReadErrors: true}}
	err := DecodeReply(AppendReply(nil, list)[HeaderBytes:], &decoded)
	if err != nil || !decoded.Control.HasReadErrors || len(decoded.Control.Entries) != 1 {
		t.Errorf("decoded %+v with error %v, expected one entry and HasReadErrors", decoded.Control, err)
	}
}
