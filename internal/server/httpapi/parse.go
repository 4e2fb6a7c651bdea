package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	maxBatchItems = 1000
	maxTTLMillis  = 365 * 24 * 60 * 60 * 1000
)

var errBatchTooLarge = fmt.Errorf("requests has more than %d items", maxBatchItems)

// parseBody reads a body that holds one object. An empty body is an object without members.
func (decoder *bodyDecoder) parseBody(body []byte, target *object) {
	if len(body) == 0 {
		*target = object{}
		return
	}
	decoder.start(body)
	err := decoder.readObject(target)
	if err == nil {
		err = decoder.finish()
	}
	if err != nil {
		target.err = err
	}
}

// takeID returns the id member or the Idempotency-Key header, which must agree if both are present.
func (object *object) takeID(header []byte) string {
	if header == nil {
		return object.takeName(fieldID)
	}
	key, err := parseIdempotencyKey(header)
	if err != nil {
		object.fail("%w", err)
	}
	if object.hasField(fieldID) {
		if id := object.takeName(fieldID); id != key {
			object.fail("Idempotency-Key=%q differs from id=%q", key, id)
		}
	}
	return key
}

// parseIdempotencyKey accepts a bare key or a quoted string, in which a backslash escapes a quote or
// a backslash.
func parseIdempotencyKey(header []byte) (string, error) {
	key := string(header)
	if len(header) >= 2 && header[0] == '"' && header[len(header)-1] == '"' {
		unquoted, err := jsontext.AppendUnquote(nil, header)
		if err != nil {
			return "", fmt.Errorf("Idempotency-Key=%s is not a valid quoted string", formatExcerpt(header))
		}
		key = string(unquoted)
	}
	return key, validateName("Idempotency-Key", key)
}

func parseGrant(body *object, idempotencyKey []byte) protocol.Request {
	request := protocol.Request{Operation: protocol.OperationGrant, ID: body.takeID(idempotencyKey), IsRemote: body.takeDurability()}
	switch {
	case body.hasField(fieldItems):
		request.Pool, request.Cart = body.takeCart()
	case body.hasField(fieldAnyOf) || body.hasField(fieldMinQuantity):
		body.takeChoice(&request)
	default:
		request.Pool, request.Quantity = body.takeItem()
	}
	request.Reference, request.Channel = body.takeReference(), body.takeChannel()
	if body.hasField(fieldTTL) {
		request.TTLMillis = body.takeInteger(fieldTTL, 1, maxTTLMillis)
	}
	return request
}

// takeReference reads an optional member, which may be empty.
func (object *object) takeReference() string {
	if !object.hasField(fieldReference) || len(object.takeText(fieldReference)) == 0 {
		return ""
	}
	return object.takeName(fieldReference)
}

// takeDurability reads an optional member.
func (object *object) takeDurability() (isRemote bool) {
	if !object.hasField(fieldDurability) {
		return false
	}
	durability := object.takeText(fieldDurability)
	if isRemote = string(durability) == "remote"; !isRemote && string(durability) != "local" {
		object.fail("durability=%q must be local or remote", formatExcerpt(durability))
	}
	return isRemote
}

func parseConfirm(body *object, grantID string) protocol.Request {
	return protocol.Request{Operation: protocol.OperationConfirm, ID: grantID, IsRemote: body.takeDurability()}
}

func parseRelease(body *object, grantID string, idempotencyKey []byte) protocol.Request {
	request := protocol.Request{Operation: protocol.OperationRelease, ID: grantID, IsRemote: body.takeDurability()}
	if body.hasField(fieldID) || idempotencyKey != nil {
		request.ReleaseID = body.takeID(idempotencyKey)
		// A partial release whose quantity is NaN or unset is encoded like this, and must not release every unit.
		if body.isNull(fieldQuantity) {
			body.fail("quantity=null is ambiguous with id=%q: omit quantity to release all that remains", request.ReleaseID)
		}
	}
	if body.hasField(fieldPool) {
		request.Pool = body.takeName(fieldPool)
	} else if body.isNull(fieldPool) && !body.isNull(fieldQuantity) && !body.hasField(fieldQuantity) {
		body.fail("pool=null is ambiguous: omit pool to release every item")
	}
	if body.hasField(fieldQuantity) {
		request.Quantity = body.takeInteger(fieldQuantity, 1, protocol.MaxUnits)
		if request.ReleaseID == "" {
			body.fail("field id is required with quantity=%d", request.Quantity)
		}
	}
	return request
}

func parseExtension(body *object, grantID string, idempotencyKey []byte) protocol.Request {
	return protocol.Request{
		Operation: protocol.OperationExtend, ID: grantID, ReleaseID: body.takeID(idempotencyKey), TTLMillis: body.takeInteger(fieldTTL, 1, maxTTLMillis),
	}
}

func parseCancel(body *object, grantID string) protocol.Request {
	request := protocol.Request{Operation: protocol.OperationCancel, ID: grantID, IfHeld: body.hasField(fieldIfState)}
	if request.IfHeld {
		if state := body.takeText(fieldIfState); string(state) != stateNames[protocol.StateHeld] {
			body.fail("if_state=%q must be held", formatExcerpt(state))
		}
	}
	return request
}

func parseAdjustment(body *object, pool string, idempotencyKey []byte) protocol.Request {
	request := protocol.Request{
		Operation: protocol.OperationAdjust,
		ID:        body.takeID(idempotencyKey),
		Pool:      pool,
		Quantity:  body.takeInteger(fieldDelta, -protocol.MaxUnits, protocol.MaxUnits),
	}
	if request.Quantity == 0 {
		body.fail("delta=0 must be positive or negative")
	}
	return request
}

func parsePoolCreation(body *object, pool string, cluster *topology.Cluster) protocol.Request {
	request := protocol.Request{
		Operation: protocol.OperationCreatePool,
		Pool:      pool,
		Quantity:  body.takeInteger(fieldLimit, 0, protocol.MaxUnits),
		Query:     &protocol.Query{},
	}
	request.Query.OpensAtMillis = body.takeTime(fieldOpensAt)
	if body.hasField(fieldParent) {
		if request.Query.Ancestors = []string{body.takeName(fieldParent)}; request.Query.Ancestors[0] == pool {
			body.fail("parent=%q must be another pool", pool)
		}
	}
	request.Query.SiteWeights = body.takeSiteWeights(cluster, false)
	return request
}

// takeSiteWeights returns nil if the field is absent, or with allowsEmpty an empty object.
func (object *object) takeSiteWeights(cluster *topology.Cluster, allowsEmpty bool) []int64 {
	if !object.hasField(fieldSiteWeights) {
		return nil
	}
	weights, err := parseSiteWeights(object.takeValue(fieldSiteWeights), cluster, allowsEmpty)
	if err != nil {
		object.fail("%w", err)
	}
	return weights
}

// parseSiteWeights returns one weight per site index. A site that is not named has weight 0.
func parseSiteWeights(value jsontext.Value, cluster *topology.Cluster, allowsEmpty bool) ([]int64, error) {
	var members map[string]jsontext.Value
	if err := json.Unmarshal(value, &members); err != nil {
		return nil, fmt.Errorf("site_weights=%s must be an object that maps distinct site names to weights", formatExcerpt(value))
	}
	if allowsEmpty && members != nil && len(members) == 0 {
		return nil, nil
	}
	weights := make([]int64, len(cluster.Sites))
	for _, site := range slices.Sorted(maps.Keys(members)) {
		siteIndex, found := cluster.FindSite(site)
		if !found {
			return nil, unlistedError{fmt.Errorf("site_weights names site=%.*q, which is not in the cluster", maxExcerptLength, site)}
		}
		var err error
		if weights[siteIndex], err = parseInteger("site_weights."+site, members[site], 0, protocol.MaxSiteWeight); err != nil {
			return nil, err
		}
	}
	if slices.Max(weights) == 0 {
		return nil, fmt.Errorf("site_weights=%s must contain a positive weight", formatExcerpt(value))
	}
	return weights, nil
}

func parseBatchItem(item *object) protocol.Request {
	switch operation := item.takeText(fieldOp); string(operation) {
	case "grant":
		return parseGrant(item, nil)
	case "release":
		return parseRelease(item, item.takeName(fieldGrantID), nil)
	case "confirm":
		return parseConfirm(item, item.takeName(fieldGrantID))
	case "cancel":
		return parseCancel(item, item.takeName(fieldGrantID))
	case "extend":
		return parseExtension(item, item.takeName(fieldGrantID), nil)
	case "amend":
		return parseAmendment(item, item.takeName(fieldGrantID), nil)
	default:
		item.fail("op=%s must be grant, release, confirm, extend, amend or cancel", strconv.Quote(formatExcerpt(operation)))
		return protocol.Request{}
	}
}

// parseBatch calls addItem for each item of a batch body, with the item's own error if it is
// invalid. It returns the errors that make the whole batch invalid.
func (decoder *bodyDecoder) parseBatch(body []byte, addItem func(protocol.Request, error)) error {
	decoder.start(body)
	if decoder.PeekKind() != '{' {
		value, err := decoder.readValue()
		return cmp.Or(err, fmt.Errorf("body=%s must be a JSON object", formatExcerpt(value)))
	}
	if err := decoder.readDelimiter(); err != nil {
		return err
	}
	hasRequests := false
	for decoder.PeekKind() != '}' {
		quotedName, err := decoder.readValue()
		if err != nil {
			return err
		}
		switch name, _ := unquote(quotedName); {
		case string(name) != "requests":
			return fmt.Errorf("unknown field %s: expected only requests", formatExcerpt(name))
		case hasRequests:
			return errors.New("duplicate field requests")
		}
		hasRequests = true
		if err := decoder.parseBatchItems(addItem); err != nil {
			return err
		}
	}
	if !hasRequests {
		return errors.New("field requests is required")
	}
	if err := decoder.readDelimiter(); err != nil {
		return err
	}
	return decoder.finish()
}

func (decoder *bodyDecoder) parseBatchItems(addItem func(protocol.Request, error)) error {
	if decoder.PeekKind() != '[' {
		value, err := decoder.readValue()
		return cmp.Or(err, fmt.Errorf("requests=%s must be an array", formatExcerpt(value)))
	}
	if err := decoder.readDelimiter(); err != nil {
		return err
	}
	var item object
	for itemCount := 0; decoder.PeekKind() != ']'; itemCount++ {
		if err := decoder.readObject(&item); err != nil {
			return err
		}
		if itemCount == maxBatchItems {
			return errBatchTooLarge
		}
		request := parseBatchItem(&item)
		addItem(request, item.finish())
	}
	return decoder.readDelimiter()
}
