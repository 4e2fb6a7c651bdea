package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/gobwas/ws"

	"github.com/escrowd/escrowd/internal/base/linestream"
)

const (
	// closedLoopWindow is the number of calls that a stream keeps in progress in a closed loop.
	closedLoopWindow = 256
	sendInterval     = time.Millisecond
	maxMessageCalls  = 1000
	// A grant counts as goodput if it waited at most goodputTimeout from its scheduled time.
	goodputTimeout = time.Second
)

// histogram counts waits by millisecond. The last bucket has all longer ones.
type histogram [10_000]int64

func (counts *histogram) addWait(wait time.Duration) {
	counts[min(int(wait.Milliseconds()), len(counts)-1)]++
}

func (counts *histogram) getPercentile(percent int64) (millis int) {
	var total int64
	for _, count := range counts {
		total += count
	}
	for seen := int64(0); seen*100 < total*percent; millis++ {
		seen += counts[millis]
	}
	return millis
}

// second has the grants that ended in one second, and the waits of the calls that were scheduled in it.
type second struct {
	timelyGrantCount         int64
	grantWaits, refusalWaits histogram
}

func (total *second) addSecond(other *second) {
	total.timelyGrantCount += other.timelyGrantCount
	for index := range total.grantWaits {
		total.grantWaits[index] += other.grantWaits[index]
		total.refusalWaits[index] += other.refusalWaits[index]
	}
}

// sender is one stream.
type sender struct {
	linePrefix    string
	rate          float64
	startAt       time.Time
	seconds       []second
	grantCount    int64
	responseCount atomic.Int64
}

func (sender *sender) runStream(ctx context.Context, nodeURL string) error {
	socket, _, _, err := ws.Dial(ctx, strings.Replace(nodeURL, "http", "ws", 1)+linestream.Path)
	if err != nil {
		return err
	}
	conn := linestream.NewConn(socket, socket, ws.StateClientSide)
	ctx, cancel := context.WithCancelCause(ctx)
	defer context.AfterFunc(ctx, conn.Close)()
	readerDone := make(chan struct{})
	go func() {
		cancel(sender.readResults(conn))
		close(readerDone)
	}()
	err = sender.sendCalls(ctx, conn)
	conn.Close()
	<-readerDone
	return err
}

// sendCalls returns when the phase is over and every call has its result.
func (sender *sender) sendCalls(ctx context.Context, conn *linestream.Conn) error {
	time.Sleep(time.Until(sender.startAt))
	var message []byte
	for sentCount, duration := int64(0), float64(len(sender.seconds)); ctx.Err() == nil; {
		elapsed := min(time.Since(sender.startAt).Seconds(), duration)
		dueCount := int64(elapsed * sender.rate)
		if sender.rate == 0 && elapsed < duration {
			dueCount = sender.responseCount.Load() + closedLoopWindow
		}
		if sentCount >= dueCount {
			if elapsed == duration && sender.responseCount.Load() == sentCount {
				return nil
			}
			time.Sleep(sendInterval)
			continue
		}
		message = message[:0]
		for endCount := min(dueCount, sentCount+maxMessageCalls); sentCount < endCount; sentCount++ {
			message = append(strconv.AppendInt(append(message, sender.linePrefix...), sentCount, 10), "\"}\n"...)
		}
		if err := conn.WriteMessage(message); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (sender *sender) readResults(conn *linestream.Conn) error {
	var result struct {
		Index  int64 `json:"index"`
		Count  int64 `json:"count"`
		Status int   `json:"status"`
	}
	for {
		lines, err := conn.ReadLines()
		if err != nil {
			return err
		}
		elapsed := time.Since(sender.startAt)
		for line := range bytes.Lines(lines) {
			result.Count = 1
			if err := json.Unmarshal(line, &result); err != nil {
				return err
			}
			switch result.Status {
			case http.StatusProcessing, http.StatusEarlyHints:
			case http.StatusCreated, http.StatusServiceUnavailable:
				for offset := range result.Count {
					sender.recordResult(result.Index+offset, result.Status == http.StatusCreated, elapsed)
				}
				sender.responseCount.Add(result.Count)
			default:
				return fmt.Errorf("result=%s has an unexpected status", line)
			}
		}
	}
}

func (sender *sender) recordResult(index int64, isGranted bool, elapsed time.Duration) {
	scheduled := elapsed
	if sender.rate > 0 {
		scheduled = time.Duration(float64(index) / sender.rate * float64(time.Second))
	}
	wait, scheduledSecond := elapsed-scheduled, &sender.seconds[min(int(scheduled/time.Second), len(sender.seconds)-1)]
	if !isGranted {
		scheduledSecond.refusalWaits.addWait(wait)
		return
	}
	sender.grantCount++
	scheduledSecond.grantWaits.addWait(wait)
	if endIndex := int(elapsed / time.Second); endIndex < len(sender.seconds) && wait <= goodputTimeout {
		sender.seconds[endIndex].timelyGrantCount++
	}
}
