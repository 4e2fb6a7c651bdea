// Package traffic sends requests to running nodes and records every attempt. It controls no process.
package traffic

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// Endpoint is the client address of a node.
type Endpoint struct {
	Name string `json:"name"`
	Site string `json:"site"`
	URL  string `json:"url"`
}

// Driver is one way to send a request.
type Driver interface {
	GetName() string
	SupportsOperation(operation record.Operation) bool
	// SendRequest returns when ctx ends, at the latest. A driver that routes by itself uses only the endpoint's site.
	SendRequest(ctx context.Context, endpoint Endpoint, request record.Request) record.Response
	Close()
}

// Credentials give access to a secured cluster. The zero value suits an unsecured one.
type Credentials struct {
	Token string
	TLS   *tls.Config
}

// ReadCredentials reads the CA certificate and the token. Either path may be empty.
func ReadCredentials(caFile, tokenFile string) (Credentials, error) {
	var credentials Credentials
	if caFile != "" {
		certificates, err := os.ReadFile(caFile)
		if err != nil {
			return Credentials{}, err
		}
		credentials.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !credentials.TLS.RootCAs.AppendCertsFromPEM(certificates) {
			return Credentials{}, fmt.Errorf("ca-file=%s holds no PEM certificate", caFile)
		}
	}
	if tokenFile != "" {
		token, err := os.ReadFile(tokenFile)
		if err != nil {
			return Credentials{}, err
		}
		credentials.Token = strings.TrimSpace(string(token))
	}
	return credentials, nil
}
