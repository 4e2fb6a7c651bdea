package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/internal/base/linestream"
)

// clusterWideTimeout is the first timeout of a call for which the server may wait for an unreachable site.
const clusterWideTimeout = 4 * time.Second

const exportSuffix = "/grants"

// Pool is a pool's status. It is at most one second stale if Complete is set.
type Pool struct {
	Name  string `json:"name"`
	Limit int64  `json:"limit"`
	// Parent is "" if the pool has none. Allocated includes the units of a pool's descendants.
	Parent    string `json:"parent,omitzero"`
	Allocated int64  `json:"allocated"`
	// Held is the unconfirmed part of Allocated.
	Held int64 `json:"held"`
	// Available counts only the units of the shards that respond, unless Complete is set.
	Available int64 `json:"available"`
	// AvailableBySite has the free units of each site whose shards all respond. They add up to at most Available.
	AvailableBySite map[string]int64 `json:"available_by_site,omitempty"`
	// SiteWeights has the positive weights of the latest placement call. It is empty while the free units follow demand.
	SiteWeights map[string]int64 `json:"site_weights,omitempty"`
	// UnverifiedExcess is the allocated units that the shards reported beyond Allocated. They are oversold, or were counted
	// twice while they moved, or a shard that does not respond has freed them. A complete audit tells which.
	UnverifiedExcess int64 `json:"unverified_excess,omitzero"`
	// Quarantined is the units that retired shards may have sold, until the settlement of a recovery.
	Quarantined int64 `json:"quarantined,omitzero"`
	// Open is false while the pool or one of its ancestors is closed.
	Open bool `json:"open"`
	// ClosedAncestor is the nearest closed ancestor of a pool that is open itself.
	ClosedAncestor string `json:"closed_ancestor,omitzero"`
	// OpensAt is zero if the pool has none, or if a call has opened or closed it.
	OpensAt time.Time `json:"opens_at,omitzero"`
	// Windows are those of the Schedule in force. Open applies to requests without a channel.
	Windows []Window `json:"windows,omitempty"`
	// Complete is false if some shards' figures are missing or old.
	Complete bool `json:"complete"`
}

// PoolRequest describes a new pool.
type PoolRequest struct {
	Name  string `json:"-"`
	Limit int64  `json:"limit"`
	// Parent optionally names an existing pool, in which every unit of this one also counts. It never changes.
	Parent string `json:"parent,omitzero"`
	// SiteWeights optionally gives each site's relative part of the first distribution of rights.
	SiteWeights map[string]int64 `json:"site_weights,omitempty"`
	// OpensAt, unless it is zero, is the time before which grants get ErrPoolClosed.
	OpensAt time.Time `json:"opens_at,omitzero"`
}

// Adjustment changes a pool's limit.
type Adjustment struct {
	// ID makes the adjustment idempotent. It shares its namespace with the ids of grants.
	ID    string `json:"id"`
	Pool  string `json:"-"`
	Delta int64  `json:"delta"`
}

func formatPoolTarget(pool, suffix string, parameters ...string) string {
	return formatTarget("/v1/pools/", "pool_name", pool, suffix, parameters...)
}

func makePoolCall(method, pool, suffix string, input, output any, parameters ...string) call {
	return call{method: method, path: formatPoolTarget(pool, suffix, parameters...), input: input, output: output, minTimeout: clusterWideTimeout}
}

// CreatePool creates a pool. It also succeeds, with created false, if the pool was created with the
// same limit and parent, and any given OpensAt, perhaps by an earlier attempt of this call.
func (client *Client) CreatePool(ctx context.Context, request PoolRequest) (created bool, err error) {
	result, err := client.executeCall(ctx, makePoolCall(http.MethodPut, request.Name, "", request, &Pool{}))
	return result.status == http.StatusCreated, err
}

// GetPool reads a pool's status from a node's cache. It is cheap enough to poll.
func (client *Client) GetPool(ctx context.Context, name string) (Pool, error) {
	var pool Pool
	_, err := client.executeCall(ctx, makePoolCall(http.MethodGet, name, "", nil, &pool))
	if err == nil && pool.Name != name { // A proxy that decodes "show%2Faudit" returns the audit of "show".
		return Pool{}, &Error{Status: http.StatusOK, Code: ErrUnexpectedResponse.Code, Detail: fmt.Sprintf("the read of pool=%q returned pool=%q", name, pool.Name)}
	}
	return pool, err
}

// AdjustPool raises or lowers a pool's limit. A decrease that exceeds the unallocated units returns ErrSoldOut.
func (client *Client) AdjustPool(ctx context.Context, adjustment Adjustment) (replayed bool, err error) {
	result, err := client.executeCall(ctx, makePoolCall(http.MethodPost, adjustment.Pool, "/adjustments", adjustment, &Adjustment{}))
	return isReplayed(result.header), err
}

// DeletePool deletes a pool and retires its name. It returns ErrPoolInUse while the pool has children or, without force, allocated units. It
// returns ErrPoolNotFound if the pool was never created, or another call has deleted it. Each call has its own
// Idempotency-Key, so none of its attempts can take effect after those errors. After ErrUnavailable one still can.
func (client *Client) DeletePool(ctx context.Context, name string, force bool) error {
	deletion := makePoolCall(http.MethodDelete, name, "", nil, nil, fmt.Sprintf("force=%t", force))
	deletion.header = http.Header{"Idempotency-Key": {rand.Text()}}
	_, err := client.executeCall(ctx, deletion)
	switch problem, _ := errors.AsType[*Error](err); {
	case err == nil:
		return client.verifyDeletion(ctx, name)
	case problem != nil && problem.maskedRefusal != nil && problem.maskedRefusal.Is(ErrPoolNotFound):
		return problem.maskedRefusal // The success of an earlier attempt would have been replayed.
	}
	return err
}

// verifyDeletion is needed because a 204 has no body that shows who sent it. The status is quick also
// during a split, but stale on nodes other than the one that deleted; the audit is never stale.
func (client *Client) verifyDeletion(ctx context.Context, name string) error {
	_, err := client.GetPool(ctx, name)
	if err == nil {
		_, err = client.AuditPool(ctx, name)
	}
	switch {
	case errors.Is(err, ErrPoolNotFound):
		return nil
	case errors.Is(err, ErrUnexpectedResponse):
		return err
	case err != nil:
		return fmt.Errorf("%w: verify the deletion of pool=%q: %w", ErrUnavailable, name, err)
	}
	return &Error{
		Status: http.StatusNoContent, Code: ErrUnexpectedResponse.Code,
		Detail: fmt.Sprintf("the deletion of pool=%q returned status=204, but an audit still finds the pool", name),
	}
}

// ExportGrants iterates over every granted id of a pool, released ones too, in no order. An export
// that is incomplete ends with ErrUnavailable or ErrClosed. It is retried only until its first line arrives.
func (client *Client) ExportGrants(ctx context.Context, name string) iter.Seq2[Grant, error] {
	return client.FindGrants(ctx, GrantFilter{Pool: name})
}

// ExportReachableGrants is like ExportGrants, but does not wait for unreachable shards. If there are
// any, it yields the grants of all others, and then an ErrUnavailable that names the missing shards.
func (client *Client) ExportReachableGrants(ctx context.Context, name string) iter.Seq2[Grant, error] {
	return client.FindGrants(ctx, GrantFilter{Pool: name, AllowPartial: true})
}

// GrantFilter selects granted ids of one pool.
type GrantFilter struct {
	Pool string
	// State is "" for every state.
	State State
	// AllowPartial has the effect of ExportReachableGrants.
	AllowPartial bool
}

// FindGrants is like ExportGrants, for the grants that filter selects, such as the open holds.
func (client *Client) FindGrants(ctx context.Context, filter GrantFilter) iter.Seq2[Grant, error] {
	parameters := []string{fmt.Sprintf("partial=%t", filter.AllowPartial)}
	if filter.State != "" {
		parameters = append(parameters, "state="+url.QueryEscape(string(filter.State)))
	}
	path := formatPoolTarget(filter.Pool, exportSuffix, parameters...)
	return func(yield func(Grant, error) bool) {
		response, err := client.openResponse(ctx, true, path, maxCallTimeout, func(ctx context.Context, baseURL string, _ int) (*http.Response, error) {
			return client.sendChecked(ctx, http.MethodGet, baseURL+path, contentTypeJSONLines, http.Header{linestream.HeartbeatHeader: {"true"}}, nil)
		})
		if err == nil {
			defer response.Body.Close()
			if err = readExport(ctx, response.Body, yield); err != nil && client.lifetime.Err() != nil {
				err = ErrClosed
			}
		}
		if err != nil {
			yield(Grant{}, err)
		}
	}
}

func readExport(ctx context.Context, body io.Reader, yield func(Grant, error) bool) error {
	scanner := bufio.NewScanner(body)
	scanner.Split(func(data []byte, isAtEOF bool) (int, []byte, error) {
		remaining := bytes.TrimLeft(data, string(linestream.HeartbeatByte))
		if len(remaining) < len(data) {
			linestream.ReportHeartbeat(ctx)
		}
		length, line, err := bufio.ScanLines(remaining, isAtEOF)
		return len(data) - len(remaining) + length, line, err
	})
	for scanner.Scan() {
		var line struct {
			Grant
			Code   string `json:"code"`
			Reason string `json:"reason"`
			Detail string `json:"detail"`
		}
		if err := json.Unmarshal(scanner.Bytes(), &line); err != nil {
			return fmt.Errorf("%w: the export is incomplete: %w", ErrUnavailable, errors.Join(scanner.Err(), err))
		}
		if line.Code != "" {
			return &Error{Status: http.StatusServiceUnavailable, Code: line.Code, Reason: line.Reason, Detail: line.Detail}
		}
		if !yield(line.Grant, nil) {
			return nil
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("%w: the export is incomplete: %w", ErrUnavailable, err)
	}
	return nil
}
