package wire

import "testing"

func TestProtocolsNameTheirRevisions(t *testing.T) {
	for protocol, expected := range map[string]Revision{"maskstore/3": 3, "maskstore/2": 2, "maskstore/1": 0, "": 0} {
		if revision, isKnown := ParseProtocol(protocol); revision != expected || isKnown != (expected != 0) {
			t.Errorf("protocol %q has revision %d, expected %d", protocol, revision, expected)
		}
	}
}

func TestOnlyRevision3HasTheRelease(t *testing.T) {
	reply := &Reply{Kind: KindStatus, Control: &ControlReply{Server: ServerStatus{Release: "1.2.3"}}}
	// This is the size of a Status reply in revision 2, which refuses any further byte.
	const revision2Bytes = HeaderBytes + 27 + 16 + 38 + 4
	if frame := AppendReply(nil, reply.LimitToRevision(2)); len(frame) != revision2Bytes {
		t.Errorf("the reply has %d bytes in revision 2, expected %d", len(frame), revision2Bytes)
	}
	for revision, expected := range map[Revision]string{2: "", 3: "1.2.3"} {
		var decoded Reply
		err := DecodeReply(AppendReply(nil, reply.LimitToRevision(revision))[HeaderBytes:], &decoded)
		if actual := decoded.Control.Server.Release; err != nil || actual != expected {
			t.Errorf("revision %d: release is %q with error %v, expected %q", revision, actual, err, expected)
		}
	}
}

func TestRevision3AcceptsARequestForInspections(t *testing.T) {
	const revision3Bytes = HeaderBytes + 53
	var request Request
	frame := AppendRequest(nil, &Request{Kind: KindQuery, ID: 7, AsksInspections: true})
	if err := DecodeRequest(frame[HeaderBytes:], &request); err != nil || len(frame) != revision3Bytes || !request.AsksInspections || request.ID != 7 {
		t.Errorf("%d bytes decode to %+v with error %v, expected %d bytes and the same request", len(frame), request, err, revision3Bytes)
	}
	var reply Reply
	frame = AppendReply(nil, &Reply{Kind: KindQuery, ID: 7 | InspectionFlag})
	if err := DecodeReply(frame[HeaderBytes:], &reply); err != nil || reply.ID != 7 {
		t.Errorf("the reply of revision 3 has the ID %d with error %v, expected 7", reply.ID, err)
	}
}

func TestOnlyRevision4ListsReadErrors(t *testing.T) {
	reply := &Reply{Kind: KindList, Control: &ControlReply{Entries: []ListEntry{{}}, HasReadErrors: true}}
	for revision, expected := range map[Revision]bool{2: false, 3: false, 4: true} {
		var decoded Reply
		err := DecodeReply(AppendReply(nil, reply.LimitToRevision(revision))[HeaderBytes:], &decoded)
		if err != nil || decoded.Control.HasReadErrors != expected || len(decoded.Control.Entries) != 1 {
			t.Errorf("revision %d: decoded %+v with error %v, expected one entry and HasReadErrors %t", revision, decoded.Control, err, expected)
		}
	}
}
