package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const (
	hostText   = "ca_file = 'ca.crt'\ncertificate_file = 'host.crt'\nkey_file = '../host.key'\nmap_file = 'cluster.map'\n"
	serverText = hostText + "listen = ':7400'\ndata_directory = 'data'\n"
	clientText = hostText + "secrets_file = 'secrets.toml'\n"
)

func writeConfig(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "host.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPathsAreRelativeToTheFile(t *testing.T) {
	absolutePath := t.TempDir()
	text := strings.Replace(serverText, "'data'", "'"+absolutePath+"'", 1)
	for _, variant := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n\r\n")} {
		directory := filepath.Dir(writeConfig(t, variant))
		t.Chdir(filepath.Dir(directory))
		actual, err := LoadServer(filepath.Join(filepath.Base(directory), "host.toml"))
		expected := Server{Listen: ":7400", DataDirectory: absolutePath, Host: Host{
			CAFile: filepath.Join(directory, "ca.crt"), CertificateFile: filepath.Join(directory, "host.crt"), KeyFile: filepath.Join(directory, "../host.key"),
			MapFile: filepath.Join(directory, "cluster.map"), StateDirectory: filepath.Join(directory, "state"),
		}}
		if err != nil || actual != expected {
			t.Errorf("LoadServer returned %+v and %v, expected %+v", actual, err, expected)
		}
	}
}

func getLoadError[T any](t *testing.T, load func(string) (T, error), text string) error {
	_, err := load(writeConfig(t, text))
	return err
}

func TestErrorsNameTheKey(t *testing.T) {
	gatewayText := clientText + "listen = '127.0.0.1:1'\ntoken_file = 'token'\naudit_log_file = 'audit.log'\n"
	for expectedText, err := range map[string]error{
		`host.toml:7: unknown key "monitor"`:  getLoadError(t, LoadServer, serverText+"monitor = ':1'"),
		`unknown key "secrets_file"`:          getLoadError(t, LoadRepair, clientText),
		"host.toml:5:":                        getLoadError(t, LoadServer, hostText+"listen = 7400"),
		`monitor_listen is "9100"`:            getLoadError(t, LoadServer, serverText+"monitor_listen = '9100'"),
		"like server.toml":                    getLoadError(t, LoadServer, clientText),
		"like client.toml or admin.toml":      getLoadError(t, LoadClient, serverText),
		"ca_file is missing":                  getLoadError(t, LoadClient, ""),
		"secrets_file is missing":             getLoadError(t, LoadClient, hostText),
		"admin.authority_key_file is missing": getLoadError(t, LoadClient, clientText+"[admin]\nissued_directory = 'issued'"),
		`repair_agents: address is "host"`:    getLoadError(t, LoadClient, clientText+"[[repair_agents]]\nid = 'a'\naddress = 'host'"),
		"tls_key_file is missing":             getLoadError(t, LoadGateway, gatewayText+"tls_certificate_file = 'a'"),
		"expected only one":                   getLoadError(t, LoadGateway, gatewayText+"audit_directory = 'audit'"),
		"file exceeds":                        getLoadError(t, LoadClient, strings.Repeat("#", 2<<20)),
	} {
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected it to contain %q", err, expectedText)
		}
	}
}
