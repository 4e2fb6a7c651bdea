package httpapi

import "net/http"

// MakeHealthHandler responds like a node's /readyz. An error from getError becomes the detail of 503 not_ready.
func MakeHealthHandler(getError func() error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		status, contentType, body := http.StatusOK, contentTypeJSON, []byte(`{"status":"ok"}`)
		if err := getError(); err != nil {
			status, contentType, body = problemNotReady.status, contentTypeProblem, problemNotReady.appendDocument(nil, err.Error())
		}
		writer.Header().Set("Content-Type", contentType)
		writer.WriteHeader(status)
		_, _ = writer.Write(append(body, '\n')) // Fails only if the caller has left.
	})
}
