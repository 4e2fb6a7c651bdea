// Package formattest checks the source of the message and storage formats against the rules of docs/formats.md.
package formattest
