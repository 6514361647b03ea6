package atomicfile

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/windows"
)

// createPublicDirectory returns a directory whose new files inherit full access for Everyone, which is WD in SDDL.
func createPublicDirectory(t *testing.T) string {
	t.Helper()
	descriptor, err := windows.SecurityDescriptorFromString("D:(A;OICI;FA;;;WD)")
	if err != nil {
		t.Fatal(err)
	}
	accessList, _, err := descriptor.DACL()
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	if err := windows.SetNamedSecurityInfo(directory, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION, nil, nil, accessList, nil); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestSecretFileInheritsNoAccess(t *testing.T) {
	directory := createPublicDirectory(t)
	keyPath, secretsPath := filepath.Join(directory, "client.key"), filepath.Join(directory, "secrets.toml")
	if err := errors.Join(Create(keyPath, nil, 0o600), Write(secretsPath, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{keyPath, secretsPath} {
		descriptor, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(descriptor.String(), ";WD)") {
			t.Errorf("%s has %s, expected no entry for Everyone", path, descriptor)
		}
	}
}
