package main

import (
	"crypto/tls"
	"net"
	"net/url"

	"github.com/gobwas/ws"

	"github.com/escrowd/escrowd/internal/linestream"
)

func serveWebSocket(listener net.Listener, config *tls.Config) {
	socket := tls.Server(getValue(listener.Accept()), config)
	getValue(ws.Upgrade(socket))
	conn := linestream.NewConn(socket, socket, ws.StateServerSide)
	for calls, err := conn.ReadLines(); err == nil; calls, err = conn.ReadLines() {
		exitOnError(conn.WriteMessage(makeResults(calls)))
	}
}

func connectWebSocket(plain net.Conn, config *tls.Config) exchangeFunc {
	socket := tls.Client(plain, config)
	_, _, err := ws.DefaultDialer.Upgrade(socket, &url.URL{Host: config.ServerName, Path: linestream.Path})
	exitOnError(err)
	conn := linestream.NewConn(socket, socket, ws.StateClientSide)
	return func(calls []byte, resultSize int) {
		for exitOnError(conn.WriteMessage(calls)); resultSize > 0; {
			resultSize -= len(getValue(conn.ReadLines()))
		}
	}
}
