package conditional

import "testing"

// Clients of release 0.4.0 exchange these messages with this release until ballots are activated.
func TestAnnouncementsAndReceiptsKeepTheirSize(t *testing.T) {
	if announcementBytes := len(announcement{}.encode()); announcementBytes != 97 {
		t.Errorf("an announcement without a patch has %d bytes, expected 97", announcementBytes)
	}
	if receiptBytes := len(receipt{}.encode()); receiptBytes != 81 {
		t.Errorf("a receipt without outcomes has %d bytes, expected 81", receiptBytes)
	}
}
