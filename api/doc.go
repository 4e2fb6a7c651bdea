// Package api holds the JSON documents of the HTTP API that both the nodes and the Go client use.
package api
