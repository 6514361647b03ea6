package wire

import "testing"

func TestRoundTripOfEndorsements(t *testing.T) {
	endorsement := Endorsement{IsCurrent: true, Certificate: []byte("certificate"), Signature: []byte("signature")}
	checkRoundTrip(t, []Request{
		{Kind: KindEndorse, Endorse: &EndorseRequest{BootID: 7}},
		{Kind: KindAdmit, Admit: &AdmitRequest{Endorsements: []Endorsement{endorsement, endorsement}}},
	}, AppendRequest, DecodeRequest)
	checkRoundTrip(t, []Reply{
		{Kind: KindEndorse, Endorsement: &endorsement},
		{Kind: KindAdmit},
		{Kind: KindStatus, NeedsAdmission: true, Control: &ControlReply{BootID: 7}},
	}, AppendReply, DecodeReply)
}

// Agents of release 0.6.0 send the request without IsForMark.
func TestIsForMarkOfEndorseIsOptional(t *testing.T) {
	body, _, _ := SplitFrame(AppendRequest(nil, &Request{Kind: KindEndorse, Endorse: &EndorseRequest{BootID: 7, IsForMark: true}}))
	for length, isForMark := range map[int]bool{len(body): true, len(body) - 1: false} {
		var decoded Request
		if err := DecodeRequest(body[:length], &decoded); err != nil || *decoded.Endorse != (EndorseRequest{7, isForMark}) {
			t.Errorf("%d bytes decode to %+v, %v; expected IsForMark %t", length, decoded.Endorse, err, isForMark)
		}
	}
}
