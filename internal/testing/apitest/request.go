package apitest

import (
	"bufio"
	"io"
	"net"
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
	return readResponse(t, response)
}

// SendRawRequest is SendRequest for a request that net/http cannot send. It refuses chunks in response to HTTP/1.0.
func SendRawRequest(t testing.TB, address, request string) Response {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_, _ = io.WriteString(connection, request) // A failure shows in the read.
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.TransferEncoding != nil && strings.Contains(request, " HTTP/1.0\r\n") {
		t.Errorf("an HTTP/1.0 request got Transfer-Encoding=%q", response.TransferEncoding)
	}
	return readResponse(t, response)
}

func readResponse(t testing.TB, response *http.Response) Response {
	t.Helper()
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
