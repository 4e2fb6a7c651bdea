package client

import (
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"
)

const (
	contentTypeJSON      = "application/json"
	contentTypeJSONLines = "application/x-ndjson"
	contentTypeProblem   = "application/problem+json"
	maxProblemSize       = 64 << 10
)

// isRecognized tells a decoded response body from other JSON, which decodes to zero values.
func isRecognized(document any) bool {
	switch document := document.(type) {
	case *Cluster:
		return len(document.Sites) > 0 && len(document.Nodes) > 0
	case *ClusterStatus:
		return len(document.Sites) > 0 && len(document.Nodes) > 0
	case *Audit:
		return len(document.Shards) > 0
	case *EventPage:
		return document.NextCursor != ""
	case *AuditList:
		return document.Audits != nil
	case interface{ isRecognized() bool }:
		return document.isRecognized()
	}
	return true
}

func (grant *Grant) isRecognized() bool           { return grant.ID != "" && grant.State != "" }
func (pool *Pool) isRecognized() bool             { return pool.Name != "" }
func (list *PoolList) isRecognized() bool         { return list.Pools != nil }
func (adjustment *Adjustment) isRecognized() bool { return adjustment.Delta != 0 }

func hasContentType(response *http.Response, expected string) bool {
	mediaType, _, _ := strings.Cut(response.Header.Get("Content-Type"), ";")
	return strings.EqualFold(strings.TrimSpace(mediaType), expected)
}

func isReplayed(header http.Header) bool {
	return header.Get("Idempotent-Replayed") == "true"
}

// checkResponse returns an error unless response is a success with contentType, or is 204 if
// contentType is "".
func checkResponse(response *http.Response, contentType string) error {
	switch status := response.StatusCode; {
	case contentType == "" && status == http.StatusNoContent,
		contentType != "" && (status == http.StatusOK || status == http.StatusCreated) && hasContentType(response, contentType):
		return nil
	case status >= http.StatusBadRequest && hasContentType(response, contentTypeProblem):
		document, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemSize)) // A truncated document does not decode.
		problem := &Error{Replayed: isReplayed(response.Header), document: strings.TrimSpace(string(document))}
		if json.Unmarshal(document, problem) == nil && problem.Code != "" && problem.Status == status {
			return problem
		}
	}
	return makeUnexpectedResponseError(response)
}

// decodeProblem returns the error that an item's response with a failure status stands for.
func decodeProblem(response Response) error {
	if detail, isScanned := scanSoldOut(response.Body); isScanned {
		return &Error{Status: response.Status, Code: ErrSoldOut.Code, Detail: detail, Replayed: response.Replayed, GrantVersion: response.GrantVersion}
	}
	problem := &Error{Replayed: response.Replayed, GrantVersion: response.GrantVersion}
	if json.Unmarshal(response.Body, problem) != nil || problem.Code == "" {
		return makeUnexpectedBodyError(response)
	}
	return problem
}

func makeUnexpectedBodyError(response Response) error {
	return &Error{Status: response.Status, Code: ErrUnexpectedResponse.Code, Detail: fmt.Sprintf("body=%.200q is not escrowd's response to this call", response.Body)}
}

// decodeDocument reads the body of a successful response into output.
func decodeDocument(response *http.Response, output any) error {
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Errorf("escrowd: read the response of %s %s: %w", response.Request.Method, response.Request.URL.Redacted(), err)
	}
	if json.Unmarshal(body, output) != nil || !isRecognized(output) {
		return makeUnexpectedResponseError(response)
	}
	return nil
}

func makeUnexpectedResponseError(response *http.Response) error {
	header := "Content-Type"
	if response.StatusCode/100 == 3 {
		header = "Location"
	}
	return &Error{Status: response.StatusCode, Code: ErrUnexpectedResponse.Code, Detail: fmt.Sprintf(
		"%s %s returned status=%d with %s=%.200q, which is not escrowd's response to this call",
		response.Request.Method, response.Request.URL.Redacted(), response.StatusCode, header, response.Header.Get(header),
	)}
}
