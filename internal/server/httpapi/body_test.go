package httpapi

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func (fixture *fixture) getReservedBytes() int {
	budget := &fixture.server.bodyBudget
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	return budget.reservedBytes
}

func TestStalledUploadsDoNotBlockOtherBodies(t *testing.T) {
	const header = "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\n"
	for name, test := range map[string]struct {
		framing      string
		sentSize     int
		evictedCount int
	}{
		"chunked":         {fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n", maxBodySize), 9 << 10, 0},
		"declared":        {fmt.Sprintf("Content-Length: %d\r\n\r\n", maxBodySize), 9 << 10, 0},
		"almost complete": {fmt.Sprintf("Content-Length: %d\r\n\r\n", maxBodySize), maxBodySize - 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := startFixture(t, respondWithSuccess)
			const uploadCount = maxBufferedBytes / maxBodySize
			for range uploadCount {
				dialAndSend(t, fixture.address, header+test.framing+strings.Repeat(" ", test.sentSize))
			}
			waitUntil(t, "every upload has its reservation", func() bool { return fixture.getReservedBytes() >= uploadCount*max(test.sentSize, 2*smallBodySize) })
			time.Sleep(time.Duration(test.evictedCount) * minEvictionAge)
			fixture.sendCall("POST /v1/batch", makeGrantBatch(1000)).assertContains(t, 200, "granted")
			fixture.waitForShedCount(shedSlowUpload, test.evictedCount)
		})
	}
}
