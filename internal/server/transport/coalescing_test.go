package transport

import (
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

func TestOnlyABusyMachineCoalescesFramesToOtherSites(t *testing.T) {
	const frameCount, gap, roundTrip = 100, time.Millisecond, 80 * time.Millisecond
	for _, isIdle := range []bool{true, false} {
		fakeclock.RunTest(t, func(t *testing.T) {
			network := newTestNetwork(t, networkOptions{siteCount: 2, nodesPerSite: 1, roundTrip: roundTrip, isInMemory: true})
			var mutex sync.Mutex
			var arrivalTimes []time.Time
			followedCount, receiver := 0, topology.MakeNodeID(1, 0)
			network.startNode(receiver, func(nodeConfig *Config) {
				respond := nodeConfig.Receive
				nodeConfig.Receive = func(from topology.NodeID, payload []byte, hasNext bool) {
					if len(payload) > 1 {
						respond(from, payload, hasNext)
						return
					}
					mutex.Lock()
					defer mutex.Unlock()
					if int(payload[0]) != len(arrivalTimes) {
						t.Errorf("frame index=%d arrived at index=%d", payload[0], len(arrivalTimes))
					}
					if arrivalTimes = append(arrivalTimes, time.Now()); hasNext {
						followedCount++
					}
				}
			})
			sender := network.startNode(localNode)
			sender.SetMachineIdle(isIdle)
			network.requireResponse(localNode, receiver, testTimeout) // It measures the round trip.
			time.Sleep(time.Second)
			startTime, firstWriteCount := time.Now(), sender.GetCounters().MessagesSent
			for index := range frameCount {
				sender.Send(receiver, []byte{byte(index)})
				time.Sleep(gap)
			}
			time.Sleep(roundTrip)

			mutex.Lock()
			defer mutex.Unlock()
			writeCount, expectedCount, maxDelay := int(sender.GetCounters().MessagesSent-firstWriteCount), frameCount, time.Duration(0)
			if !isIdle {
				maxDelay = roundTrip / writesPerRoundTrip
				expectedCount = 1 + int(frameCount*gap/maxDelay)
			}
			if len(arrivalTimes) != frameCount || writeCount > expectedCount+1 || followedCount < frameCount-writeCount || followedCount >= frameCount {
				t.Fatalf("isIdle=%t: arrivalCount=%d writeCount=%d followedCount=%d, expected writeCount=%d", isIdle, len(arrivalTimes), writeCount, followedCount, expectedCount)
			}
			for index, arrivalTime := range arrivalTimes {
				if delay := arrivalTime.Sub(startTime) - time.Duration(index)*gap - roundTrip/2; delay > maxDelay || index == 0 && delay > 0 {
					t.Errorf("isIdle=%t: frame index=%d has delay=%v, maxDelay=%v", isIdle, index, delay, maxDelay)
				}
			}
		})
	}
}
