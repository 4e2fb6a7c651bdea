package loadgen

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	// preopenedWait is the wait that the connections opened ahead of the run can absorb.
	preopenedWait = 50 * time.Millisecond
	maxPreopened  = 128
)

// Reasons for a try without a final response. A 503 can give others.
const (
	reasonRightsUnreachable = "rights_unreachable"
	reasonNoResponse        = "no_answer"
	reasonNoID              = "no_id"
	// reasonNotSent means that no node of the site could take the request.
	reasonNotSent = "not_sent"
)

// httpDriver sends each try as one plain HTTP request.
type httpDriver struct {
	target *Target
	// pools is indexed by site, then by node.
	pools [][]*connectionPool
}

// newDescriptorBudget returns the number of connections that this process may open.
func newDescriptorBudget() *atomic.Int64 {
	fileLimit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit) // A failure leaves the usual default.
	budget := &atomic.Int64{}
	budget.Store(int64(min(fileLimit.Cur, 1<<16) * 3 / 4))
	return budget
}

func newHTTPDriver(target *Target) *httpDriver {
	budget := newDescriptorBudget()
	driver := &httpDriver{target: target, pools: make([][]*connectionPool, len(target.Cluster.Sites))}
	for siteIndex := range driver.pools {
		for _, address := range target.ListAddresses(siteIndex) {
			driver.pools[siteIndex] = append(driver.pools[siteIndex], &connectionPool{target: target, address: address, budget: budget})
		}
	}
	return driver
}

// openConnections prepares each node for its share of siteRates, in attempts per second. A node
// that is down is not an error, since the run may be meant to measure that.
func (driver *httpDriver) openConnections(ctx context.Context, siteRates []float64, absorbedWait time.Duration) {
	var group errgroup.Group
	group.SetLimit(64)
	for siteIndex, pools := range driver.pools {
		count := min(int(math.Ceil(siteRates[siteIndex]*absorbedWait.Seconds()/float64(len(pools)))), maxPreopened)
		for _, pool := range pools {
			group.Go(func() (err error) {
				for index := 0; index < count && err == nil; index++ {
					err = pool.openConnection(ctx)
				}
				return err
			})
		}
	}
	_ = group.Wait()
}

// exchange sends a request to the node at try.nodeIndex, modulo the site's size, or else to the next
// one that has a connection for it.
func (driver *httpDriver) exchange(ctx context.Context, try try, request *fasthttp.Request, response *fasthttp.Response) (err error) {
	pools := driver.pools[try.site]
	for offset := range pools {
		pool := pools[(try.nodeIndex+offset)%len(pools)]
		if pool == try.unresponsiveNode && len(pools) > 1 {
			continue
		}
		if try.awaitedNode != nil {
			try.awaitedNode.Store(pool)
		}
		if err = pool.exchange(ctx, request, response); !errors.Is(err, errNoConnection) {
			break
		}
	}
	return err
}

// classifyExchange returns "" if the exchange has a response, or else the reason.
func classifyExchange(response *fasthttp.Response, err error) (reason string) {
	switch {
	case errors.Is(err, errNoConnection):
		return reasonNotSent
	case err != nil || response.StatusCode() == http.StatusRequestTimeout:
		return reasonNoResponse
	}
	return ""
}

func (driver *httpDriver) obtainID(ctx context.Context, try try) (id, reason string) {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.Header.SetMethod(http.MethodPost)
	request.Header.SetContentType("application/json")
	request.Header.SetRequestURI("/v1/ids")
	request.SetBodyString(`{"pool":"` + driver.target.FormatPoolName(try.attempt.Pool) + `"}`)
	if reason := classifyExchange(response, driver.exchange(ctx, try, request, response)); reason != "" {
		return "", reason
	}
	var body struct {
		IDs    []string `json:"ids"`
		Reason string   `json:"reason"`
	}
	if json.Unmarshal(response.Body(), &body) != nil || len(body.IDs) != 1 {
		return "", cmp.Or(body.Reason, reasonNoID)
	}
	return body.IDs[0], ""
}

func (driver *httpDriver) send(ctx context.Context, try try, call *history.Call) (reason string) {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	id := try.id
	request.Header.SetMethod(http.MethodPost)
	request.Header.SetContentType("application/json")
	switch call.Operation {
	case history.OperationGrant:
		request.Header.SetRequestURI("/v1/grants")
		var buffer [192]byte
		request.SetBody(append(driver.appendGrantMembers(append(buffer[:0], '{'), id, try.attempt), '}'))
	case history.OperationRelease:
		request.Header.SetRequestURI("/v1/grants/" + url.PathEscape(id) + "/releases")
		request.SetBodyString("{}")
	case history.OperationExtend:
		request.Header.SetRequestURI("/v1/grants/" + url.PathEscape(id) + "/extensions")
		request.SetBody(append(appendExtensionMembers([]byte("{"), try.attempt), '}'))
	case operationAmend:
		request.Header.SetRequestURI("/v1/grants/" + url.PathEscape(id) + "/amendments")
		request.SetBody(append(driver.appendExchangeMembers([]byte("{"), try.attempt), '}'))
	case history.OperationConfirm:
		request.Header.SetRequestURI("/v1/grants/" + url.PathEscape(id) + "/confirm")
	default:
		request.Header.SetMethod(http.MethodGet)
		request.Header.SetRequestURI("/v1/grants/" + url.PathEscape(id))
	}
	if reason := classifyExchange(response, driver.exchange(ctx, try, request, response)); reason != "" {
		return reason
	}
	call.Replayed = len(response.Header.Peek("Idempotent-Replayed")) > 0
	return driver.decodeResponse(call, try.attempt, id, response.StatusCode(), response.Body())
}

func (driver *httpDriver) appendGrantMembers(output []byte, id string, attempt *workload.Attempt) []byte {
	output = append(append(output, `"id":"`...), id...)
	switch {
	case attempt.IsChoice():
		output = driver.appendChoiceMembers(append(output, `",`...), attempt)
	case attempt.IsCart():
		prefix := `","items":[{`
		for pool := range attempt.RangePools {
			output, prefix = driver.appendItemMembers(append(output, prefix...), pool, attempt.Quantity), "},{"
		}
		output = append(output, "}]"...)
	default:
		output = driver.appendItemMembers(append(output, `",`...), attempt.Pool, attempt.Quantity)
	}
	if attempt.TTL > 0 {
		output = strconv.AppendInt(append(output, `,"ttl_ms":`...), attempt.TTL.Milliseconds(), 10)
	}
	return output
}

func (driver *httpDriver) appendItemMembers(output []byte, pool uint32, quantity int64) []byte {
	output = append(append(output, `"pool":"`...), driver.target.FormatPoolName(pool)...)
	return strconv.AppendInt(append(output, `","quantity":`...), quantity, 10)
}

func appendExtensionMembers(output []byte, attempt *workload.Attempt) []byte {
	return strconv.AppendInt(append(output, `"id":"`+extensionID+`","ttl_ms":`...), attempt.TTL.Milliseconds(), 10)
}

// document holds the members of every response that the generator reads.
type document struct {
	ID        string        `json:"id"`
	Pool      string        `json:"pool"`
	Quantity  int64         `json:"quantity"`
	Items     []client.Item `json:"items"`
	Outcome   string        `json:"outcome"`
	State     string        `json:"state"`
	Released  int64         `json:"released"`
	Remaining int64         `json:"remaining"`
	Code      string        `json:"code"`
	Reason    string        `json:"reason"`
}

var (
	outcomes = map[string]history.Result{"granted": history.ResultOK, "sold_out": history.ResultSoldOut, "cancelled": history.ResultCancelled}
	states   = map[string]history.State{"held": history.StateHeld, "confirmed": history.StateConfirmed, "released": history.StateReleased, "expired": history.StateExpired}
)

func (driver *httpDriver) decodeResponse(call *history.Call, attempt *workload.Attempt, id string, status int, body []byte) (reason string) {
	decoded := document{Released: -1} // Marks the member as absent.
	if err := json.Unmarshal(body, &decoded); err != nil {
		call.Result, call.Status = history.ResultUnexpected, uint16(status)
		return ""
	}
	// A batch item has no trailing newline. The low bit keeps the hash from meaning "unknown".
	call.BodyHash = uint32(xxhash.Sum64(bytes.TrimSpace(body))) | 1
	return decoded.fillCall(call, attempt, driver.target, id, status)
}

// fillCall sets the response fields of call. It returns "" if the response is final, or else the reason.
func (decoded *document) fillCall(call *history.Call, attempt *workload.Attempt, target *Target, id string, status int) (reason string) {
	if attempt.IsCart() {
		decoded.reduceCart(call, attempt, target)
	} else if needsConversion(attempt) {
		decoded.selectPool(call, attempt, target)
	}
	successStatus := http.StatusOK
	if call.Operation == history.OperationGrant {
		successStatus = http.StatusCreated
	}
	describesGrant := decoded.ID == id && decoded.Pool == target.FormatPoolName(call.Pool) && decoded.Outcome == "granted"
	call.Result, call.Status = history.ResultUnexpected, uint16(status)
	switch {
	case status == http.StatusServiceUnavailable && decoded.Code == "unavailable":
		call.Result = history.ResultUnavailable
		return cmp.Or(decoded.Reason, decoded.Code)
	case status == http.StatusConflict || status == http.StatusNotFound || status == http.StatusUnprocessableEntity:
		if result := history.ParseProblemCode(decoded.Code); result.IsFinal() {
			call.Result = result
		}
	case status == http.StatusLocked && decoded.Code == "pool_closed":
		call.Result = history.ResultPoolClosed
	case status != successStatus:
	case call.Operation == operationAmend && decoded.ID == id && decoded.isExchanged(attempt, target):
		call.Result = history.ResultOK
	case call.Operation == history.OperationCancel && decoded.ID == id:
		call.Result = history.ResultOK
	case call.Operation == history.OperationRelease && decoded.Released >= 0:
		call.Result, call.Released, call.Remaining = history.ResultOK, decoded.Released, decoded.Remaining
	case call.Operation == history.OperationRead && decoded.ID == id && decoded.Outcome != "":
		call.Result, call.Outcome, call.State, call.Remaining = history.ResultOK, outcomes[decoded.Outcome], states[decoded.State], decoded.Remaining
	case describesGrant && (call.Operation == history.OperationConfirm || call.Operation == history.OperationExtend || decoded.Quantity == call.Quantity):
		call.Result = history.ResultOK
	}
	return ""
}
