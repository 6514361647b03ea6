package durability

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"pickett.example/maskstore"
)

// editor reads and conditionally writes sharedKey through one interface. Its errors wrap those of the client.
type editor interface {
	getRecord(ctx context.Context) (value, version string, err error)
	putIf(ctx context.Context, version, value string) error
}

// clientEditor gives one write in four a timeout that may interrupt it.
type clientEditor struct {
	client *maskstore.Client
	random *rand.Rand
}

func (e *clientEditor) getRecord(ctx context.Context) (value, version string, err error) {
	record, err := e.client.Get(ctx, sharedKey)
	return string(record.Value), record.Version.String(), err
}

func (e *clientEditor) putIf(ctx context.Context, text, value string) error {
	if e.random.IntN(4) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(e.random.Int64N(int64(15*time.Millisecond))))
		defer cancel()
	}
	version, err := maskstore.ParseVersion(text)
	if err == nil {
		_, err = e.client.PutIf(ctx, sharedKey, version, []byte(value))
	}
	return err
}

type commandEditor struct{ binaryPath, configPath, versionPath string }

func (e commandEditor) runCommand(ctx context.Context, input string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, e.binaryPath, append(arguments, "--config", e.configPath, sharedKey)...)
	command.Stdin = strings.NewReader(input)
	output, err := command.Output()
	outcomes := map[int]error{4: maskstore.ErrUnavailable, 6: maskstore.ErrConflict}
	return string(output), cmp.Or(outcomes[command.ProcessState.ExitCode()], err)
}

func (e commandEditor) getRecord(ctx context.Context) (value, version string, err error) {
	value, err = e.runCommand(ctx, "", "get", "--version-file", e.versionPath)
	text, readErr := os.ReadFile(e.versionPath)
	return value, string(text), errors.Join(err, readErr)
}

func (e commandEditor) putIf(ctx context.Context, version, value string) error {
	_, err := e.runCommand(ctx, value, "put", "--if-version", version)
	return err
}

type gatewayEditor struct{ url, token string }

func (e gatewayEditor) sendRequest(ctx context.Context, method, ifMatch, body string) (value, eTag string, err error) {
	request, err := http.NewRequestWithContext(ctx, method, e.url+"/v1/records/"+sharedKey, strings.NewReader(body))
	if err != nil {
		return "", "", err
	}
	request.Header.Set("Authorization", "Bearer "+e.token)
	request.Header.Set("Maskstore-Request-Id", fmt.Sprint(rand.Uint64()))
	if ifMatch != "" {
		request.Header.Set("If-Match", ifMatch)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	switch response.StatusCode {
	case http.StatusOK, http.StatusNoContent:
	case http.StatusPreconditionFailed:
		err = maskstore.ErrConflict
	case http.StatusServiceUnavailable:
		err = maskstore.ErrUnavailable
	default:
		err = fmt.Errorf("status is %d", response.StatusCode)
	}
	return string(content), response.Header.Get("ETag"), err
}

func (e gatewayEditor) getRecord(ctx context.Context) (value, version string, err error) {
	return e.sendRequest(ctx, http.MethodGet, "", "")
}

func (e gatewayEditor) putIf(ctx context.Context, version, value string) error {
	_, _, err := e.sendRequest(ctx, http.MethodPut, version, value)
	return err
}
