openapi: 3.0.3
info:
  title: escrowd
  version: "1"
  description: |
    Grants units of fixed pools without ever exceeding a pool's limit. Any node accepts any request.
    A request with an id may be repeated freely: it gets the original status and a byte-identical body, until its pool is deleted.
    A 423 or a 503 is no outcome, so its repeat can succeed.
    Bodies are read as JSON whatever their Content-Type, and hold at most 1 MiB.
    On /v1 paths, an unknown, repeated or malformed query parameter or body member is 400.
    So is a write with If-Match, If-None-Match or If-Unmodified-Since.
    A null member counts as omitted, except in a release: a null quantity beside an id, or a null pool without a quantity member, is 400.
  license: {name: Apache-2.0, url: "https://www.apache.org/licenses/LICENSE-2.0"}
servers:
  - {url: "{baseUrl}", description: Any node or load balancer., variables: {baseUrl: {default: "http://127.0.0.1:7400"}}}
security: [{bearer: []}, {}]
paths:
  /v1/ids:
    post:
      operationId: makeIds
      summary: Make unused ids that are expected to be decided quickly through this endpoint (role sell)
      description: It saves nothing. The ids name a shard of this site, never expire, and are valid at any node and for any pool.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                pool: {$ref: "#/components/schemas/Name"}
                count: {type: integer, minimum: 1, maximum: 1000, default: 1}
      responses:
        "200":
          description: The ids.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [ids]
                properties:
                  ids: {type: array, items: {$ref: "#/components/schemas/Name"}}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/grants:
    post:
      operationId: grant
      summary: Grant units, or hold them for ttl_ms (role sell)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: It has either quantity with pool or any_of, or items. A cart of items is granted whole or not at all.
              properties:
                durability: {$ref: "#/components/schemas/Durability"}
                id: {$ref: "#/components/schemas/Name"}
                pool: {$ref: "#/components/schemas/Name"}
                quantity: {$ref: "#/components/schemas/Quantity"}
                any_of: {$ref: "#/components/schemas/AnyOf"}
                min_quantity: {$ref: "#/components/schemas/MinQuantity"}
                items: {$ref: "#/components/schemas/Items"}
                reference: {$ref: "#/components/schemas/Reference"}
                channel: {$ref: "#/components/schemas/Channel"}
                ttl_ms: {$ref: "#/components/schemas/TTL"}
      responses:
        "201":
          description: Granted. A replay has the original body, so check Escrowd-Grant-State.
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}, Escrowd-Grant-State: {$ref: "#/components/headers/GrantState"}, Escrowd-Grant-Version: {$ref: "#/components/headers/GrantVersion"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Decision"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Unprocessable"}
        "423":
          description: pool_closed. It is neither saved nor final, so the same id can be granted later, unless it is cancelled.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/grants/{id}:
    parameters: [{$ref: "#/components/parameters/ID"}, {$ref: "#/components/parameters/IDInQuery"}]
    get:
      operationId: getGrant
      summary: Read an id's outcome and state (role read)
      responses:
        "200": {$ref: "#/components/responses/Grant"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/grants/{id}/confirm:
    parameters: [{$ref: "#/components/parameters/ID"}, {$ref: "#/components/parameters/IDInQuery"}]
    post:
      operationId: confirm
      summary: Make a hold permanent (role sell)
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                durability: {$ref: "#/components/schemas/Durability"}
      responses:
        "200": {$ref: "#/components/responses/Grant"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/grants/{id}/extensions:
    parameters: [{$ref: "#/components/parameters/ID"}, {$ref: "#/components/parameters/IDInQuery"}]
    post:
      operationId: extend
      summary: Make a hold last at least ttl_ms from now (role sell)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: The id is scoped to the grant.
              required: [ttl_ms]
              properties:
                id: {$ref: "#/components/schemas/Name"}
                ttl_ms: {$ref: "#/components/schemas/TTL"}
      responses:
        "200": {$ref: "#/components/responses/Grant"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Unprocessable"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/grants/{id}/amendments:
    parameters: [{$ref: "#/components/parameters/ID"}, {$ref: "#/components/parameters/IDInQuery"}]
    post:
      operationId: amend
      summary: Add and remove units of a held or confirmed grant, all or nothing (role sell)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: The id is scoped to the grant. add and remove have 1 to 16 distinct pools together.
              properties:
                durability: {$ref: "#/components/schemas/Durability"}
                id: {$ref: "#/components/schemas/Name"}
                add: {$ref: "#/components/schemas/Changes"}
                remove: {$ref: "#/components/schemas/Changes"}
                if_state: {$ref: "#/components/schemas/RequiredState"}
      responses:
        "200": {$ref: "#/components/responses/Grant"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Unprocessable"}
        "423":
          description: pool_closed, for a pool that would lose free units. It is neither saved nor final.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/grants/{id}/releases:
    parameters: [{$ref: "#/components/parameters/ID"}, {$ref: "#/components/parameters/IDInQuery"}]
    post:
      operationId: release
      summary: Return some or all of a grant's units (role sell)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: |
                Without quantity, all that remains is released. A quantity needs an id, which is scoped to the grant.
                On a cart, pool selects one item, and a quantity needs it.
              properties:
                durability: {$ref: "#/components/schemas/Durability"}
                pool: {$ref: "#/components/schemas/Name"}
                id: {$ref: "#/components/schemas/Name"}
                quantity: {$ref: "#/components/schemas/Quantity"}
      responses:
        "200":
          description: Released.
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}, Escrowd-Grant-Version: {$ref: "#/components/headers/GrantVersion"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Release"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Unprocessable"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/grants/{id}/cancel:
    parameters: [{$ref: "#/components/parameters/ID"}, {$ref: "#/components/parameters/IDInQuery"}]
    post:
      operationId: cancel
      summary: Ensure that an id holds nothing, now and later (role sell)
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                if_state: {$ref: "#/components/schemas/IfState"}
      responses:
        "200": {$ref: "#/components/responses/Grant"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Unprocessable"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/batch:
    post:
      operationId: batch
      summary: Execute up to 1,000 independent operations (role sell)
      description: |
        With `Accept: application/x-ndjson` the response has one line per item in order of completion.
        Each line is a result with the item's `index`. An empty line is sent after every 100 ms without a result.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests]
              properties:
                requests: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/BatchItem"}}
      responses:
        "200":
          description: One result per item, in order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [results]
                properties:
                  results: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}
            application/x-ndjson: {}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/stream:
    get:
      operationId: openStream
      summary: Open a WebSocket that carries many calls at once (role read)
      description: |
        Each line that the client sends is a batch item, or `{"op": "get", "grant_id"}`, with an optional `timeout_ms`.
        Calls are numbered from 0. The node sends one line per result in order of completion, with the call's `index`.
        Every call but `get` needs role sell. docs/api.md has the details.
      responses:
        "101": {description: The stream is open.}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/pools:
    get:
      operationId: listPools
      summary: List the pools that meet every given condition, by name (role read)
      parameters:
        - {name: prefix, in: query, description: Only the pools whose names begin with this., schema: {type: string}}
        - name: name
          in: query
          description: Only these pools. It can repeat. A pool that does not exist is omitted.
          schema: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Name"}}
        - {name: deleted, in: query, description: "The deleted pools instead, whose names cannot be reused, with figures of 0. It excludes name.", schema: {type: boolean}}
        - {name: cursor, in: query, description: The previous page's next_cursor., schema: {type: string}}
        - {name: limit, in: query, description: The most pools in the page., schema: {type: integer, minimum: 1, maximum: 10000}}
        - {$ref: "#/components/parameters/IfNoneMatch"}
      responses:
        "304": {$ref: "#/components/responses/NotModified"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "200":
          description: If complete is false, pools may be missing. A long list is compressed if Accept-Encoding names gzip.
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [pools, complete]
                properties:
                  pools: {type: array, items: {$ref: "#/components/schemas/Pool"}}
                  complete: {type: boolean}
                  next_cursor: {type: string, description: Absent on the last page.}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/pools/{pool}:
    parameters: [{$ref: "#/components/parameters/Pool"}, {$ref: "#/components/parameters/PoolInQuery"}]
    put:
      operationId: createPool
      summary: Create a pool (role admin)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [limit]
              properties:
                limit: {$ref: "#/components/schemas/Units"}
                parent: {$ref: "#/components/schemas/Parent"}
                opens_at: {type: string, format: date-time, nullable: true, description: "The pool is closed until then, by each site's clock."}
                site_weights:
                  type: object
                  description: Each site's relative part of the first distribution. A site that is not named gets none.
                  additionalProperties: {type: integer, minimum: 0, maximum: 1000000}
      responses:
        "200":
          description: The pool exists, and was created with this limit and parent, and with this opens_at if one is given.
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Creation"}}}
        "201":
          description: Created.
          content: {application/json: {schema: {$ref: "#/components/schemas/Creation"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
    get:
      operationId: getPool
      summary: Read a pool's status from memory (role read)
      parameters: [{$ref: "#/components/parameters/IfNoneMatch"}]
      responses:
        "304": {$ref: "#/components/responses/NotModified"}
        "200":
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          description: At most 1 s stale while complete is true.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pool"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
    delete:
      operationId: deletePool
      summary: Delete a pool and retire its name (role admin)
      parameters:
        - {name: force, in: query, description: Delete even while units are allocated., schema: {type: boolean}}
        - name: Idempotency-Key
          in: header
          description: >-
            A repeat with the same key and force gets the saved result. Once a deletion without a key has been refused,
            every other one with the same force and no key is refused too.
          schema: {type: string}
      responses:
        "204": {description: Deleted., headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/pools/{pool}/adjustments:
    parameters: [{$ref: "#/components/parameters/Pool"}, {$ref: "#/components/parameters/PoolInQuery"}]
    post:
      operationId: adjustPool
      summary: Raise or lower a pool's limit (role admin)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [delta]
              properties:
                id: {$ref: "#/components/schemas/Name"}
                delta: {$ref: "#/components/schemas/Delta"}
      responses:
        "201":
          description: Adjusted.
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, pool, delta]
                properties:
                  id: {$ref: "#/components/schemas/Name"}
                  pool: {$ref: "#/components/schemas/Name"}
                  delta: {$ref: "#/components/schemas/Delta"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Unprocessable"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/pools/{pool}/open:
    parameters: [{$ref: "#/components/parameters/Pool"}, {$ref: "#/components/parameters/PoolInQuery"}]
    post:
      operationId: openPool
      summary: Open a pool in every site (role admin)
      description: It overrides opens_at. Of conflicting calls the later wins, and a repeat does not undo a later call.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/SaleCall"}}}}
      responses:
        "200": {$ref: "#/components/responses/SaleResult"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Unprocessable"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/pools/{pool}/close:
    parameters: [{$ref: "#/components/parameters/Pool"}, {$ref: "#/components/parameters/PoolInQuery"}]
    post:
      operationId: closePool
      summary: Stop granting new ids of a pool in every site (role admin)
      description: It overrides opens_at. Of conflicting calls the later wins, and a repeat does not undo a later call.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/SaleCall"}}}}
      responses:
        "200": {$ref: "#/components/responses/SaleResult"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Unprocessable"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/pools/{pool}/placement:
    parameters: [{$ref: "#/components/parameters/Pool"}, {$ref: "#/components/parameters/PoolInQuery"}]
    put:
      operationId: placePool
      summary: Set each site's share of a pool's free units (role admin)
      description: Of conflicting calls the later wins, and a repeat does not undo a later call.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: The id is scoped to the pool.
              properties:
                id: {$ref: "#/components/schemas/Name"}
                site_weights:
                  type: object
                  description: A site that is not named gets no share. Without any site, the free units follow demand.
                  additionalProperties: {type: integer, minimum: 0, maximum: 1000000}
      responses:
        "200":
          description: Every site has the placement. The units move within 5 s.
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, pool]
                properties:
                  id: {$ref: "#/components/schemas/Name"}
                  pool: {$ref: "#/components/schemas/Name"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Unprocessable"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/pools/{pool}/schedule:
    parameters: [{$ref: "#/components/parameters/Pool"}, {$ref: "#/components/parameters/PoolInQuery"}]
    put:
      operationId: schedulePool
      summary: Set when a pool is on sale (role admin)
      description: Of conflicting calls the later wins, and a repeat does not undo a later call.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: The id is scoped to the pool.
              required: [windows]
              properties:
                id: {$ref: "#/components/schemas/Name"}
                windows: {$ref: "#/components/schemas/Windows"}
      responses:
        "200":
          description: Every site has the schedule.
          headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, pool, windows]
                properties:
                  windows: {$ref: "#/components/schemas/Windows"}
                  id: {$ref: "#/components/schemas/Name"}
                  pool: {$ref: "#/components/schemas/Name"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {$ref: "#/components/responses/Unprocessable"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/pools/{pool}/audit:
    parameters: [{$ref: "#/components/parameters/Pool"}, {$ref: "#/components/parameters/PoolInQuery"}]
    get:
      operationId: auditPool
      summary: Check a pool's conservation on every shard (role read)
      responses:
        "200":
          description: Exact once the pool is idle.
          content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Audit"}], required: [shards]}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/events:
    get:
      operationId: readEvents
      summary: Read one site's event feed (role read)
      description: Following next_cursor yields every committed event of the site exactly once, in order for each grant. A deleted pool's events stay for event_retention, and are then replaced by purged.
      parameters:
        - {name: site, in: query, description: "The default is the node's own site, or that of a proxy's first URL.", schema: {type: string}}
        - {name: cursor, in: query, description: "The previous page's next_cursor, or now for the end of the feed. Without it the feed starts at its beginning.", schema: {type: string}}
        - {name: limit, in: query, description: The most events in the page., schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: wait_ms, in: query, description: How long to wait for a first event., schema: {type: integer, minimum: 0, maximum: 60000, default: 0}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [events, next_cursor, complete]
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
                  next_cursor: {type: string, description: "Stays valid through restarts, failovers and compaction."}
                  complete: {type: boolean, description: False if a shard did not respond in time. Its events follow in later pages.}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/audits:
    get:
      operationId: auditPools
      summary: Check the conservation of many pools on every shard (role read)
      parameters:
        - {name: prefix, in: query, description: Audit only the pools whose names begin with this., schema: {type: string}}
        - {name: cursor, in: query, description: The previous page's next_cursor., schema: {type: string, minLength: 1}}
        - {name: limit, in: query, description: The most pools in the page., schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        "200":
          description: One page, sorted by name. Each audit is exact once its pool is idle.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [audits, complete]
                properties:
                  audits: {type: array, items: {$ref: "#/components/schemas/Audit"}}
                  complete: {type: boolean, description: "False if an audit is incomplete, or pools may be missing."}
                  unreachable_shards: {type: array, items: {type: string}}
                  next_cursor: {type: string, description: Absent on the last page.}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/pools/{pool}/grants:
    parameters: [{$ref: "#/components/parameters/Pool"}, {$ref: "#/components/parameters/PoolInQuery"}]
    get:
      operationId: exportGrants
      summary: Export every granted id of a pool (role read)
      parameters:
        - {name: state, in: query, description: Only the grants in this state., schema: {type: string, enum: [held, confirmed, released, expired]}}
        - name: partial
          in: query
          description: Export the grants of the shards that answer. If any does not, the response still ends with a Problem, which names them.
          schema: {type: boolean}
      responses:
        "200":
          description: |
            One Grant per line, in no order. If a shard stops answering, the last line is a Problem
            and the connection closes without the final chunk.
          content: {application/x-ndjson: {}}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "505":
          description: http_version_not_supported. The request arrived as HTTP/1.0, in which a truncated export would look complete.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/cluster/status:
    get:
      operationId: getClusterStatus
      summary: Ask every node for its state (role read)
      description: Takes about 3 s if a node does not respond.
      responses:
        "200":
          description: The state of every node and shard, whether or not the cluster is healthy.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Read the layout and this node's view of it (role read)
      responses:
        "200":
          description: The cluster.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/cluster/bootstrap:
    post:
      operationId: bootstrap
      summary: Create the shards of a new cluster, or added ones (role admin)
      description: Repeat it until `complete` is true. It changes nothing in a cluster that has been bootstrapped.
      parameters:
        - {name: added_only, in: query, description: "Create no initial shard, even on empty directories.", schema: {type: boolean}}
      responses:
        "200":
          description: The progress so far.
          content:
            application/json:
              schema:
                type: object
                required: [complete, pending]
                properties:
                  complete: {type: boolean, description: Every shard has been created.}
                  map_version: {type: integer, description: That of the responding node's configuration. Absent until the cluster grows.}
                  pending:
                    type: array
                    items:
                      type: object
                      required: [shard, problem]
                      properties: {shard: {type: string}, problem: {type: string}}
        "503":
          description: not_ready while the node starts or stops, or unavailable while it is overloaded.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/cluster/recovery:
    post:
      operationId: runRecoveryStep
      summary: Run one step of `escrowd cluster recover`, `settle` or `backup` (role admin)
      description: The bodies are private to those commands, and may change with each release.
      requestBody:
        required: true
        content: {application/vnd.msgpack: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The step's result.
          content: {application/vnd.msgpack: {schema: {type: string, format: binary}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/cluster/finalize-upgrade:
    post:
      operationId: finalizeUpgrade
      summary: Raise the cluster version to the highest that the nodes' release supports (role admin)
      description: Builds that lack that version can no longer start. It fails unless every node responds and supports it, and is safe to repeat.
      responses:
        "200":
          description: Every node has saved the version.
          content:
            application/json:
              schema:
                type: object
                required: [cluster_version]
                properties: {cluster_version: {type: integer}}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /v1/shards/{shard}/vouch:
    post:
      operationId: vouch
      summary: Declare this node's disk current for a stalled shard (role admin)
      description: If the disk is older than an acknowledged write, that write is lost and the pool can be oversold.
      parameters:
        - {name: shard, in: path, required: true, description: "SITE/INDEX, percent-encoded.", schema: {type: string}}
      responses:
        "204": {description: "This replica waits at most another second, for its witnesses. Other replicas of the shard may need a vouch too."}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics (role read)
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /debug/pprof/:
    get:
      operationId: listProfiles
      summary: The index of Go's profiles (role admin)
      responses:
        "200": {description: The index., content: {text/html: {}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /debug/pprof/{profile}:
    get:
      operationId: getProfile
      summary: One of Go's profiles of the node or proxy that responds (role admin)
      parameters:
        - {name: profile, in: path, required: true, description: "A name from the index, such as profile (CPU), heap, goroutine or trace.", schema: {type: string}}
        - {name: seconds, in: query, description: "The duration of a CPU profile, a trace or a difference.", schema: {type: integer, minimum: 1, maximum: 60}}
        - {name: debug, in: query, description: A value above 0 selects text., schema: {type: integer}}
      responses:
        "200": {description: The profile., content: {application/octet-stream: {}, text/plain: {}}}
        "404": {description: No profile has that name., content: {text/plain: {}}}
        "500": {description: A CPU profile or a trace is already in progress., content: {text/plain: {}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /healthz:
    get:
      operationId: getHealth
      summary: Liveness. It is never refused as overloaded
      security: []
      responses:
        "200": {$ref: "#/components/responses/Healthy"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Readiness. A node in a cut-off site stays ready
      security: []
      responses:
        "200": {$ref: "#/components/responses/Healthy"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /openapi.yaml:
    get:
      operationId: getDescription
      summary: This document
      security: []
      responses:
        "200": {description: The API description., content: {application/yaml: {}}}
        "503": {$ref: "#/components/responses/Unavailable"}
  /:
    get:
      operationId: getDashboard
      summary: The dashboard
      security: []
      responses:
        "200": {description: An HTML page., content: {text/html: {}}}
        "503": {$ref: "#/components/responses/Unavailable"}
  /assets/{file}:
    get:
      operationId: getAsset
      summary: A file of the dashboard
      security: []
      parameters: [{name: file, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: The file., content: {"*/*": {}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /dashboard/overview:
    get:
      operationId: getOverview
      summary: The reports of all nodes, combined (role read)
      responses:
        "200": {$ref: "#/components/responses/DashboardData"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /dashboard/pools:
    get:
      operationId: getBusiestPools
      summary: The busiest pools, with their rights by site (role read)
      parameters:
        - {name: filter, in: query, description: A part of the name., schema: {type: string}}
        - {name: page, in: query, schema: {type: integer, minimum: 0}}
      responses:
        "200": {$ref: "#/components/responses/DashboardData"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /dashboard/report:
    get:
      operationId: getReport
      summary: This node's counters and links (role read)
      responses:
        "200": {$ref: "#/components/responses/DashboardData"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /proxy/1/pool-changes:
    get:
      operationId: getPoolChanges
      summary: The changes of this node's table of pools (role read)
      responses:
        "200":
          description: Input of escrowd proxy. Any release may replace this route.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "204": {description: The request has no position. Its token may read all pools.}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
  /dashboard/faults:
    post:
      operationId: applyFault
      summary: Inject or end a fault. Only a dev cluster has this route (role admin)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [action]
              properties:
                action: {type: string, enum: [cut, heal, pause, resume]}
                nodes: {type: array, items: {type: string}}
                sites: {type: array, items: {type: string}}
      responses:
        "204": {description: The fault is in force.}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Rejected"}
components:
  securitySchemes:
    bearer:
      type: http
      scheme: bearer
      description: Required if the cluster has credentials. The roles are read, sell and admin; each includes the lower ones.
  parameters:
    ID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    Pool: {name: pool, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    IDInQuery: {name: grant_id, in: query, description: "The id, if the path has - in its place.", schema: {$ref: "#/components/schemas/Name"}}
    PoolInQuery: {name: pool_name, in: query, description: "The pool, if the path has - in its place.", schema: {$ref: "#/components/schemas/Name"}}
    IfNoneMatch: {name: If-None-Match, in: header, description: The ETag of an earlier response., schema: {type: string}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: Stands in for the body's id, quoted or bare. If both are present they must agree.
      schema: {type: string}
  headers:
    ETag: {description: "A hash of the uncompressed body, the same at every node and proxy.", schema: {type: string}}
    Replayed: {description: Present if the answer was saved by an earlier request., schema: {type: boolean}}
    GrantState: {description: "The current state, beside a replayed grant, confirm, extension or amendment.", schema: {$ref: "#/components/schemas/CurrentState"}}
    GrantVersion: {description: "Beside a success or a 409 of a call on a grant. A replay has its original one.", schema: {$ref: "#/components/schemas/GrantVersion"}}
  responses:
    NotModified:
      description: The body would equal the one that If-None-Match names.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
    DashboardData:
      description: Input of the dashboard. Its members may change in any release.
      content: {application/json: {schema: {type: object}}}
    Grant:
      description: The id's outcome and state.
      headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}, Escrowd-Grant-State: {$ref: "#/components/headers/GrantState"}, Escrowd-Grant-Version: {$ref: "#/components/headers/GrantVersion"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
    Healthy:
      description: Yes.
      content:
        application/json:
          schema: {type: object, additionalProperties: false, required: [status], properties: {status: {type: string, enum: [ok]}}}
    NotFound:
      description: pool_not_found or grant_not_found. It is saved for a write that has an id, and is a replay for the deletion of a deleted pool.
      headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Conflict:
      description: sold_out, cancelled, expired, released, confirmed, held, pool_exists, pool_deleted, pool_in_use, upgrade_incomplete or vouch_refused.
      headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}, Escrowd-Grant-State: {$ref: "#/components/headers/GrantState"}, Escrowd-Grant-Version: {$ref: "#/components/headers/GrantVersion"}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    SaleResult:
      description: Every site has applied the call.
      headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [id, pool, open]
            properties:
              id: {$ref: "#/components/schemas/Name"}
              pool: {$ref: "#/components/schemas/Name"}
              open: {type: boolean, description: What this call asked for. A later call may have changed it.}
    Unprocessable:
      description: id_conflict or release_exceeds_grant. It is saved.
      headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unavailable:
      description: Not decided, or not known to be. Retry with the same id.
      headers: {Retry-After: {required: true, schema: {type: integer}}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Rejected:
      description: >-
        invalid_request (400), unauthorized (401), forbidden (403), request_timeout (408) or too_large (413, 431). Nothing is saved,
        except the 400 of an excessive raise, or of a release from a pool that its grant lacks.
      headers: {Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    Name:
      type: string
      minLength: 1
      maxLength: 255
      description: |
        1 to 255 bytes of UTF-8 without control characters. An id of the form @SITE:REST is decided in that site,
        and one of the form @SITE/17:REST by its shard 17. An unknown site or shard, or a leading zero or sign, is 400.
        A node whose configuration is outdated, or that reaches no serving shard, gives 503 for an unknown one.
        A new pool name, grant id or adjustment id must not begin or end with a slash or a backslash, nor have
        "." or ".." as one of the segments that those characters separate. A new pool name must also not end in one of
        those characters followed by adjustments, audit, close, grants, open, placement or schedule.
    Units: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
    Quantity: {type: integer, format: int64, minimum: 1, maximum: 9007199254740991}
    Delta: {type: integer, format: int64, minimum: -9007199254740991, maximum: 9007199254740991, description: Not 0.}
    TTL: {type: integer, nullable: true, format: int64, minimum: 1, maximum: 31536000000, description: Milliseconds until an unconfirmed hold expires.}
    State: {type: string, enum: [held, confirmed, released, expired, none]}
    CurrentState: {type: string, enum: [held, confirmed, released, expired, none, unknown], description: "It is unknown between a recovery and its settlement, when the grant may have ended."}
    GrantVersion: {type: integer, format: int64, minimum: 0, description: "Rises with each change of a grant. It is 0 for a state that an earlier release has saved."}
    Reference: {type: string, nullable: true, maxLength: 255, description: "The caller's own text, up to 255 bytes without control characters. A repeat must have the same."}
    Channel: {type: string, nullable: true, minLength: 1, maxLength: 64, description: "A grant is decided only in a window of its channel, or in one without a channel."}
    Windows:
      type: array
      maxItems: 16
      description: A pool is on sale in these intervals. An absent time leaves that end unbounded.
      items:
        type: object
        additionalProperties: false
        properties:
          channel: {$ref: "#/components/schemas/Channel"}
          opens_at: {type: string, nullable: true, format: date-time}
          closes_at: {type: string, nullable: true, format: date-time}
    Durability:
      type: string
      enum: [local, remote]
      description: >-
        With remote, the response waits until another site has synced the result, and is 503 copy_unreachable after 3 s.
        It is no part of the request's identity. The default is local.
    IfState: {type: string, enum: [held], description: A confirmed grant then gets 409 confirmed and keeps its units.}
    RequiredState: {type: string, enum: [held, confirmed], description: A grant in the other state gets 409 with that state as its code.}
    Parent:
      allOf: [{$ref: "#/components/schemas/Name"}]
      description: An existing pool in which every unit of this one also counts. It never changes. A pool and its ancestors have at most three levels.
    AnyOf:
      type: array
      minItems: 1
      maxItems: 32
      uniqueItems: true
      description: Pools in order of preference. Missing and closed ones are skipped. The response has the chosen pool.
      items: {$ref: "#/components/schemas/Name"}
    MinQuantity:
      allOf: [{$ref: "#/components/schemas/Quantity"}]
      description: The fewest units to accept, up to quantity. The response has the granted quantity.
    Changes: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/Item"}}
    Items:
      type: array
      minItems: 1
      maxItems: 16
      description: Distinct pools. A request should list its scarcest pool first, and a response sorts them by name.
      items: {$ref: "#/components/schemas/Item"}
    Item:
      type: object
      additionalProperties: false
      required: [pool, quantity]
      properties:
        pool: {$ref: "#/components/schemas/Name"}
        quantity: {$ref: "#/components/schemas/Quantity"}
    Problem:
      type: object
      additionalProperties: false
      required: [type, title, status, code, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        code:
          type: string
          enum: [sold_out, cancelled, expired, released, confirmed, held, id_conflict, release_exceeds_grant, grant_not_found,
            pool_not_found, pool_exists, pool_deleted, pool_in_use, pool_closed, upgrade_incomplete, vouch_refused, unavailable, not_ready,
            invalid_request, unauthorized, forbidden, not_found, method_not_allowed, request_timeout, too_large, upgrade_required,
            http_version_not_supported]
        reason: {type: string, enum: [rights_unreachable, home_unreachable, copy_unreachable, overloaded, timeout, recovering]}
        pool: {type: string, description: "The one of several pools that made the call fail, such as an item of a cart or a parent."}
        pending_sites:
          type: array
          items: {type: string}
          description: Only for a deletion, open, close, schedule or placement that is saved. These sites apply it once they are reachable.
        detail: {type: string}
    Decision:
      type: object
      additionalProperties: false
      description: A cart has items instead of pool and quantity.
      required: [id, outcome]
      properties:
        items: {$ref: "#/components/schemas/Items"}
        id: {$ref: "#/components/schemas/Name"}
        pool: {$ref: "#/components/schemas/Name"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        outcome: {type: string, enum: [granted]}
        expires_at: {type: string, format: date-time}
    Grant:
      type: object
      additionalProperties: false
      description: >-
        A cart or an amended grant has items instead of pool, quantity and remaining. In a pool's export it also has those, for
        that pool and its descendants, and version.
      required: [id, outcome, state]
      properties:
        items:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [pool, quantity, remaining]
            properties:
              pool: {$ref: "#/components/schemas/Name"}
              quantity: {$ref: "#/components/schemas/Quantity"}
              remaining: {$ref: "#/components/schemas/Units"}
        id: {$ref: "#/components/schemas/Name"}
        pool: {type: string, description: Empty if a cancel overtook the grant request.}
        quantity: {$ref: "#/components/schemas/Units"}
        outcome: {type: string, enum: [granted, sold_out, cancelled]}
        state: {$ref: "#/components/schemas/State"}
        remaining: {$ref: "#/components/schemas/Units"}
        expires_at: {type: string, format: date-time, description: Present in the states held and expired.}
        reference: {$ref: "#/components/schemas/Reference"}
        channel: {$ref: "#/components/schemas/Channel"}
        version: {$ref: "#/components/schemas/GrantVersion"}
    Release:
      type: object
      additionalProperties: false
      required: [released, remaining]
      properties:
        released: {$ref: "#/components/schemas/Units"}
        remaining: {$ref: "#/components/schemas/Units"}
    BatchItem:
      type: object
      additionalProperties: false
      required: [op]
      description: A grant has the members of POST /v1/grants. The others have grant_id, and the members of their own calls.
      properties:
        op: {type: string, enum: [grant, release, confirm, extend, amend, cancel]}
        durability: {$ref: "#/components/schemas/Durability"}
        items: {$ref: "#/components/schemas/Items"}
        any_of: {$ref: "#/components/schemas/AnyOf"}
        min_quantity: {$ref: "#/components/schemas/MinQuantity"}
        add: {$ref: "#/components/schemas/Changes"}
        remove: {$ref: "#/components/schemas/Changes"}
        if_state: {$ref: "#/components/schemas/RequiredState"}
        id: {$ref: "#/components/schemas/Name"}
        reference: {$ref: "#/components/schemas/Reference"}
        channel: {$ref: "#/components/schemas/Channel"}
        grant_id: {$ref: "#/components/schemas/Name"}
        pool: {$ref: "#/components/schemas/Name"}
        quantity: {$ref: "#/components/schemas/Quantity"}
        ttl_ms: {$ref: "#/components/schemas/TTL"}
    BatchResult:
      type: object
      additionalProperties: false
      required: [status, body]
      properties:
        status: {type: integer}
        replayed: {type: boolean, description: Stands for the Idempotent-Replayed header.}
        grant_state: {$ref: "#/components/schemas/CurrentState"}
        grant_version: {$ref: "#/components/schemas/GrantVersion"}
        body:
          oneOf:
            - {$ref: "#/components/schemas/Decision"}
            - {$ref: "#/components/schemas/Grant"}
            - {$ref: "#/components/schemas/Release"}
            - {$ref: "#/components/schemas/Problem"}
    SaleCall:
      type: object
      additionalProperties: false
      description: The id is scoped to the pool.
      properties:
        id: {$ref: "#/components/schemas/Name"}
    Creation:
      type: object
      additionalProperties: false
      required: [name, limit]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        limit: {$ref: "#/components/schemas/Units"}
        parent: {$ref: "#/components/schemas/Parent"}
        opens_at: {type: string, format: date-time}
    Pool:
      type: object
      additionalProperties: false
      required: [name, limit, allocated, held, available, open, complete]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        limit:
          allOf: [{$ref: "#/components/schemas/Units"}]
          description: The last known limit if complete is false.
        parent: {$ref: "#/components/schemas/Parent"}
        closed_ancestor: {type: string, description: "The nearest closed ancestor, if only that makes open false."}
        allocated: {$ref: "#/components/schemas/Units"}
        quarantined:
          allOf: [{$ref: "#/components/schemas/Units"}]
          description: The units that retired shards may have sold, until a recovery is settled. Absent if there are none, or if a shard did not answer.
        unverified_excess:
          allOf: [{$ref: "#/components/schemas/Units"}]
          description: >-
            The allocated units that the shards reported beyond allocated; absent if there are none. They are oversold, or were
            counted twice while they moved, or a shard that does not respond has freed them. A complete audit tells which.
        held: {$ref: "#/components/schemas/Units"}
        available:
          allOf: [{$ref: "#/components/schemas/Units"}]
          description: limit - allocated, but at least 0, if complete is true. Otherwise only the units of the shards that answer.
        available_by_site:
          type: object
          description: The free units of each site whose shards all respond, without those in flight. They add up to at most available.
          additionalProperties: {$ref: "#/components/schemas/Units"}
        site_weights:
          type: object
          description: The positive weights of the latest placement call. Absent while the free units follow demand.
          additionalProperties: {type: integer, minimum: 1, maximum: 1000000}
        open: {type: boolean, description: False while the pool or an ancestor is closed for requests without a channel.}
        opens_at: {type: string, format: date-time, description: Absent once a call has opened or closed the pool.}
        windows: {$ref: "#/components/schemas/Windows"}
        complete: {type: boolean, description: "False if some shards' figures are missing or old, and between a recovery and its settlement."}
    Event:
      type: object
      additionalProperties: false
      required: [event_id, change_id, type, time, pool, quantity]
      properties:
        event_id: {type: string, description: Unique in the cluster.}
        change_id: {type: string, description: "Shared by the events of one change, such as those of a cart's items. A change can have a second event after a split or a settlement."}
        type:
          type: string
          enum: [granted, held, confirmed, extended, amended, released, expired, cancelled,
            created, adjusted, scheduled, opened, closed, deleted, purged]
          description: purged says that the consumer may have missed events of a deleted pool, whose retention has ended.
        time: {type: string, format: date-time, description: "By the deciding node's clock. 1970-01-01T00:00:00Z if the change predates stored times."}
        pool: {type: string}
        quantity: {type: integer, format: int64, description: "The units that the change affects. Signed for an adjustment or an amendment, and the limit for a creation."}
        grant_id: {type: string, description: Absent for a change to a pool.}
        version: {$ref: "#/components/schemas/GrantVersion"}
        id: {type: string, description: "The id of the release, extension, amendment, adjustment or call on a pool."}
        reference: {$ref: "#/components/schemas/Reference"}
        channel: {$ref: "#/components/schemas/Channel"}
        previous_state: {$ref: "#/components/schemas/State"}
        expires_at: {type: string, format: date-time, description: In the events of a hold before its confirm.}
        parent: {type: string, description: That of a created pool.}
        opens_at: {type: string, format: date-time, description: That of a created pool.}
        windows: {$ref: "#/components/schemas/Windows"}
    Audit:
      type: object
      additionalProperties: false
      required: [name, limit, allocated, held, free, in_flight, complete, balanced]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        limit: {type: integer, format: int64}
        allocated: {type: integer, format: int64}
        held: {type: integer, format: int64}
        free: {type: integer, format: int64}
        in_flight: {type: integer, format: int64}
        quarantined: {type: integer, format: int64, description: "The units that retired shards may have sold; negative if they had freed or added units that others hold. Absent if 0."}
        complete: {type: boolean, description: "Every shard answered, no release that a cut interrupted is unsettled, and rights did not move too fast for a consistent reading. Before a settlement it also needs quarantined units."}
        balanced: {type: boolean, description: "Complete, free + in_flight + allocated + quarantined = limit with no negative term, and no shard has received more than was sent to it."}
        shards:
          description: Only in the audit of a single pool.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [shard, site, reachable, allocated, held, free]
            properties:
              shard: {type: string}
              site: {type: string}
              reachable: {type: boolean}
              allocated:
                type: integer
                format: int64
                description: Units granted here less units freed here. It may be negative, because a shard can free another shard's grant.
              held: {type: integer, format: int64}
              free: {type: integer, format: int64}
    ClusterStatus:
      type: object
      additionalProperties: false
      required: [id, node, sites, nodes, shards, links, replicas, cluster_version, findings]
      properties:
        id: {type: string}
        node: {type: string, description: The node that collected the reports. The links and replicas are its own.}
        cluster_version: {type: integer, description: The highest that a responding node has saved. It selects the formats that nodes write.}
        sites: {$ref: "#/components/schemas/Cluster/properties/sites"}
        links: {$ref: "#/components/schemas/Cluster/properties/links"}
        replicas: {$ref: "#/components/schemas/Cluster/properties/replicas"}
        nodes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, site, host, url, drained, state, version]
            properties:
              name: {type: string}
              site: {type: string}
              host: {type: string}
              url: {type: string}
              drained: {type: boolean}
              state: {type: string, enum: [ready, not_ready, unreachable]}
              version: {type: string, description: Empty if the node is unreachable.}
              min_cluster_version: {type: integer, description: The lowest that the build supports.}
              max_cluster_version: {type: integer, description: The highest that the build supports.}
              drain_unknown_at: {type: array, items: {type: string}, description: "The other nodes whose configuration lacks this node's drain, and the undrained ones of its site that are unreachable or too old to report it."}
        shards:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, site, index, leader, term, leader_missing, state, voters, positions]
            properties:
              name: {type: string}
              site: {type: string}
              index: {type: integer}
              leader: {type: string, description: Empty unless a responding node leads the shard.}
              term: {type: integer}
              leader_missing: {type: boolean}
              state: {type: string, enum: [serving, degraded, stopped, unreachable]}
              unregistered: {type: boolean, description: Present for an added shard that is known never to have served.}
              voters: {type: array, items: {type: string}}
              copy:
                type: object
                additionalProperties: false
                description: The off-site copy. Absent without a serving leader, and in a cluster of one site.
                required: [holder, lag_ms, lag_bytes]
                properties:
                  holder: {type: string, description: Empty while no node of another site accepts the copy.}
                  lag_ms: {type: integer, format: int64, description: The age of the oldest commit that the copy lacks.}
                  lag_bytes: {type: integer, format: int64}
                  problem: {type: string, description: Present unless undrained nodes have a copy with every remotely durable write and the record of its holder.}
              positions:
                type: array
                description: The responding replicas and, if the shard does not serve, its witnesses.
                items:
                  type: object
                  additionalProperties: false
                  required: [node, role, term, index, proven]
                  properties:
                    node: {type: string}
                    role: {type: string}
                    term: {type: integer}
                    index: {type: integer}
                    proven: {type: boolean, description: The disk is known to hold everything that it has acknowledged.}
                    age_ms: {type: integer, description: "Since a witness saved the position, or since the last write to an unproven disk before its node started."}
                    problem: {type: string}
                    can_vouch: {type: boolean}
        findings:
          type: array
          description: Empty if the cluster is healthy. Those that stop sales come first.
          items:
            type: object
            additionalProperties: false
            required: [problem, action, runbook]
            properties:
              shards: {type: array, items: {type: string}}
              nodes: {type: array, items: {type: string}}
              problem: {type: string}
              action: {type: string}
              runbook: {type: string, description: The anchor of a section in docs/runbook.md.}
    Cluster:
      type: object
      additionalProperties: false
      required: [id, node, sites, nodes, shards, links, replicas]
      properties:
        id: {type: string}
        node: {type: string, description: The answering node. The links and replicas are its own.}
        map_version: {type: integer, description: The shards up to this version have started to serve. Absent until the cluster grows.}
        id_prefix: {type: string, description: The prefix that the ids of the caller's token must have. Absent if it has none.}
        sites:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, shard_count, broker_count]
            properties:
              name: {type: string}
              shard_count: {type: integer}
              broker_count: {type: integer, description: The shards with a lower index broker the site's pools.}
        nodes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, site, host, url, drained]
            properties: {name: {type: string}, site: {type: string}, host: {type: string}, url: {type: string}, drained: {type: boolean}}
        shards:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, site, index, leader, term, leader_missing]
            properties:
              name: {type: string}
              site: {type: string}
              index: {type: integer}
              leader: {type: string, description: The last leader that this node has heard of.}
              term: {type: integer, description: 0 if the node has heard of no leader; leader is then the preferred node.}
              leader_missing: {type: boolean, description: "This node's replica knows no leader, or the shard has ignored this node for about 1 s."}
              low_space: {type: boolean, description: "Present if the shard refuses new holds for lack of disk space. New ids should avoid it. It can be missing for a shard of another site."}
              map_version: {type: integer, description: "The version of the cluster map that added the shard, if any. Hashed ids use the shards that have the version of their site's shard 0."}
              incarnation: {type: integer, description: "The number of the shard's last recovery, if any. Ids that begin with @SITE/INDEX.INCARNATION: need no settlement."}
        links:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [from, to, reachable, relayed, rtt_ms]
            properties: {from: {type: string}, to: {type: string}, reachable: {type: boolean}, relayed: {type: boolean}, rtt_ms: {type: number}}
        replicas:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [shard, role, term, applied_index, voters]
            properties:
              shard: {type: string}
              role: {type: string}
              term: {type: integer}
              applied_index: {type: integer}
              voters: {type: array, items: {type: string}}
              problem: {type: string, description: Why the replica cannot serve.}
              can_vouch: {type: boolean, description: The node would accept a vouch for the shard.}
