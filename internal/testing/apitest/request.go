package apitest

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// Response is an HTTP response whose body has been read. Body has no final newline.
type Response struct {
	Status int
	Header http.Header
	Body   string
}

// MakeRequest takes a call such as "GET /healthz", and headers such as "Accept: */*".
func MakeRequest(t testing.TB, baseURL, call string, body io.Reader, headers ...string) *http.Request {
	t.Helper()
	method, path, _ := strings.Cut(call, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, baseURL+path, body)
	if err != nil {
		t.Fatal(err)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		if request.Header.Add(name, value); name == "Host" {
			request.Host = value
		}
	}
	return request
}

// SendRequest fails the test unless request gets a complete response.
func SendRequest(t testing.TB, client *http.Client, request *http.Request) Response {
	t.Helper()
	response, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return Response{response.StatusCode, response.Header, strings.TrimSuffix(string(body), "\n")}
}

// AssertContains checks the status, and that the body contains fragment.
func (response Response) AssertContains(t testing.TB, status int, fragment string) {
	t.Helper()
	if response.Status != status || !strings.Contains(response.Body, fragment) {
		t.Errorf("got status=%d body=%.300s: expected status=%d and a body with %s", response.Status, response.Body, status, fragment)
	}
}

// WaitUntil polls isMet, and fails the test if condition does not hold within 10 s.
func WaitUntil(t testing.TB, condition string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); !isMet(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", condition)
		}
	}
}
