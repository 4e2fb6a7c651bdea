package client

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/base/linestream"
)

// errNoStream means that something between the client and the node refuses the upgrade.
var errNoStream = &Error{Status: http.StatusUpgradeRequired, Code: "upgrade_required", Detail: "the endpoint does not support WebSocket"}

func (client *Client) dialStream(url string, timeout time.Duration) (conn *linestream.Conn, nodeName string, err error) {
	request, err := client.makeRequest(client.lifetime, http.MethodGet, url+linestream.Path, nil, nil)
	if err != nil {
		return nil, "", err
	}
	var refusal error
	dialer := ws.Dialer{
		NetDial: client.dialSocket, Timeout: timeout, TLSConfig: client.connections.current.Load().tlsConfig, Header: ws.HandshakeHeaderHTTP(request.Header),
		Protocols: []string{callframe.Subprotocol},
		OnHeader: func(key, value []byte) error {
			if strings.EqualFold(string(key), linestream.NodeHeader) {
				nodeName = string(value)
			}
			return nil
		},
		OnStatusError: func(_ int, _ []byte, response io.Reader) { refusal = readUpgradeRefusal(request, response) },
	}
	socket, buffered, negotiated, err := dialer.Dial(client.lifetime, "ws"+strings.TrimPrefix(request.URL.String(), "http"))
	if refusal != nil {
		return nil, "", refusal
	}
	// The library rejects these responses without a call of OnStatusError: HTTP/1.0, no reason phrase, or a 101 with missing headers.
	if _, isRejected := errors.AsType[*ws.ConnectionRejectedError](err); isRejected || errors.Is(err, ws.ErrMalformedResponse) {
		return nil, "", errNoStream
	}
	if err != nil {
		return nil, "", err
	}
	if negotiated.Protocol != callframe.Subprotocol { // An intermediary has removed the header.
		_ = socket.Close()
		return nil, "", errNoStream
	}
	var source io.Reader = socket
	if buffered != nil {
		source = buffered
	}
	return linestream.NewFrameConn(socket, source, ws.StateClientSide), nodeName, nil
}

// readUpgradeRefusal returns errNoStream, unless a node gave a reason that would also refuse a batch.
func readUpgradeRefusal(request *http.Request, encoded io.Reader) error {
	response, err := http.ReadResponse(bufio.NewReader(encoded), request) //nolint:bodyclose // The dialer closes the socket.
	if err != nil {
		return err
	}
	problem, _ := errors.AsType[*Error](checkResponse(response, contentTypeProblem))
	if problem != nil && !problem.Is(ErrUnexpectedResponse) && (api.IsTokenRefusal(problem.Status) || problem.Is(ErrUnavailable)) {
		return problem
	}
	return errNoStream
}

// cloneTLSConfig keeps HTTP/2 out of the negotiation, since it has no upgrade.
func cloneTLSConfig(config *tls.Config) *tls.Config {
	if config = config.Clone(); config != nil {
		config.NextProtos = nil
	}
	return config
}
