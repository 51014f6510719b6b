openapi: 3.1.0
info:
  title: twoshape
  version: "1"
  description: Store nodes serve rows, and control nodes the operator API. See http-api.md.
security:
  - token: []
paths:
  /v1/epoch:
    get:
      operationId: getEpoch
      tags: [rows]
      summary: The newest committed epoch that this node knows
      responses:
        "200":
          description: The epoch.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Epoch"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/rows/{key}:
    parameters:
      - $ref: "#/components/parameters/Table"
      - {name: key, in: path, required: true, schema: {type: string}}
      - $ref: "#/components/parameters/Client"
    get:
      operationId: getRow
      tags: [rows]
      summary: Read a row
      parameters:
        - $ref: "#/components/parameters/ReadShape"
        - {name: If-Match, in: header, description: The row's expected version., schema: {type: string}}
        - {name: If-None-Match, in: header, description: The versions that the caller has., schema: {type: string}}
      responses:
        "304": {description: The row has a version of If-None-Match.}
        "200":
          description: The row, with its version as ETag.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/VersionedRow"
                properties:
                  epoch: {type: integer, format: int64}
                  shape: {type: string}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putRow
      tags: [rows]
      summary: Insert a row, or replace the shape's columns
      parameters: &writeParameters
        - {name: shape, in: query, required: true, schema: {type: string}}
        - {name: epoch, in: query, required: true, schema: {type: integer, format: int64}}
        - {name: If-Match, in: header, description: The row's expected version., schema: {type: string}}
        - {name: If-None-Match, in: header, description: PUT only; the row must not exist., schema: {const: "*"}}
        - name: Idempotency-Key
          in: header
          description: A version 7 UUID. A retry with the same key applies once.
          schema: {type: string, format: uuid}
      requestBody: {$ref: "#/components/requestBodies/Columns"}
      responses: &writeResponses
        "200":
          description: The write is committed.
          content:
            application/json:
              schema:
                type: object
                properties:
                  version: {type: integer, format: int64}
                  epoch: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: patchRow
      tags: [rows]
      summary: Change some columns of a row
      parameters: *writeParameters
      requestBody: {$ref: "#/components/requestBodies/Columns"}
      responses: *writeResponses
    delete:
      operationId: deleteRow
      tags: [rows]
      summary: Delete a row
      parameters: *writeParameters
      responses: *writeResponses
  /v1/tables/{table}/rows:
    get:
      operationId: scanRows
      tags: [rows]
      summary: Read a page of rows
      parameters:
        - $ref: "#/components/parameters/Table"
        - $ref: "#/components/parameters/ReadShape"
        - $ref: "#/components/parameters/Client"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 2000, default: 100}}
        - {name: cursor, in: query, description: The previous page's next_cursor., schema: {type: string}}
        - {name: unparsed, in: query, description: Select unparsed rows only., schema: {type: boolean}}
      responses:
        "200":
          description: A page, perhaps empty. The scan ends when next_cursor is null.
          content:
            application/json:
              schema:
                type: object
                properties:
                  epoch: {type: integer, format: int64}
                  shape: {type: string}
                  rows: {type: array, items: {$ref: "#/components/schemas/VersionedRow"}}
                  next_cursor: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/idempotency-keys:
    post:
      operationId: createIdempotencyKey
      tags: [rows]
      summary: Generate a version 7 UUID
      responses:
        "200":
          description: A new key.
          content:
            application/json:
              schema: {type: object, properties: {idempotency_key: {type: string, format: uuid}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/leader:
    get:
      operationId: getLeader
      tags: [operator]
      summary: Identify the control leader
      responses:
        "200":
          description: This node leads.
          content:
            application/json:
              schema: {type: object, properties: {leader_id: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/epoch-record:
    get:
      operationId: getEpochRecord
      tags: [operator]
      summary: Get the whole epoch, with its columns and plans
      responses:
        "200":
          description: The record that the commands use. Its fields may change between releases.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      tags: [operator]
      summary: The control leader's view of the cluster
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status-summary:
    get:
      operationId: getStatusSummary
      tags: [operator]
      summary: The part of the status that a waiting client polls
      responses:
        "200":
          description: The fields epoch, phase, primary_site, replicating, goal, work, lag_millis and switches of the status.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      operationId: getHistory
      tags: [operator]
      summary: Who did what, and when
      responses:
        "200":
          description: The entries, oldest first.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    time_millis: {type: integer, format: int64}
                    operator: {type: string}
                    action: {type: string}
                    cutover: {type: [object, "null"], description: The timeline of the cutover that this entry decides.}
                    epoch: {$ref: "#/components/schemas/EpochSummary"}
        default: {$ref: "#/components/responses/Error"}
  /v1/commands:
    post:
      operationId: submitCommand
      tags: [operator]
      summary: Run a command, waiting up to 500 ms
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id, operator, command]
              properties:
                id: {type: string, description: Unique per command. A known id only reads its result.}
                operator: {type: string}
                expected_epoch: {type: integer, format: int64, description: Refuse the command at any other epoch.}
                age_millis: {type: integer, description: Refuse an advance or rollback without a target if the phase changed within this time.}
                timeout_millis: {type: integer, description: Cancel the remaining steps after this time; 0 for never.}
                command: {$ref: "#/components/schemas/Command"}
      responses: &commandResponses
        "200":
          description: The result so far.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CommandResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/dry-runs:
    post:
      operationId: previewCommand
      tags: [operator]
      summary: List the gates of a command that has them, such as advance
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Command"}
      responses: *commandResponses
  /v1/link-conditions:
    put:
      operationId: setLinkConditions
      tags: [operator]
      summary: Emulate a slow or cut link at this node; needs link_emulation
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [cuts]
              properties:
                round_trip_micros: {type: integer}
                replication_bits_per_second: {type: integer, format: int64}
                replication_delay_micros: {type: integer}
                cuts:
                  type: array
                  items:
                    type: object
                    properties:
                      from_node_ids: {type: array, items: {type: integer}}
                      to_node_ids: {type: array, items: {type: integer}}
      responses: &plainResponses
        "200": {description: Success.}
        default: {$ref: "#/components/responses/Error"}
  /v1/control-recovery:
    get: {operationId: getControlLogEnd, tags: [operator], summary: For cluster recover-control only; may change between releases, responses: *plainResponses}
    post: {operationId: forceControlRecovery, tags: [operator], summary: For cluster recover-control only; may change between releases, responses: *plainResponses}
  /v1/promotion:
    get: {operationId: getControlCopy, tags: [operator], summary: For cluster promote only; may change between releases, responses: *plainResponses}
    post: {operationId: forcePromotion, tags: [operator], summary: For cluster promote only; may change between releases, responses: *plainResponses}
  /v1/promotion/shards:
    post: {operationId: preparePromotion, tags: [operator], summary: For cluster promote only; may change between releases, responses: *plainResponses}
  /v1/promotion/rows:
    post: {operationId: scanFencedShard, tags: [operator], summary: For export --lost-site only; may change between releases, responses: *plainResponses}
  /metrics:
    get: {operationId: getMetrics, tags: [health], summary: Prometheus metrics; needs monitor.token or operator.token, responses: *plainResponses}
  /healthz:
    get: {operationId: getHealth, tags: [health], summary: The node answers, security: [], responses: *plainResponses}
  /readyz:
    get: {operationId: getReadiness, tags: [health], summary: The node is ready to serve, security: [], responses: *plainResponses}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: app.token for rows; operator.token for everything.}
  parameters:
    Table: {name: table, in: path, required: true, schema: {type: string}}
    ReadShape: {name: shape, in: query, required: true, description: "A shape's name, or `default` for the epoch's default shape.", schema: {type: string}}
    Client: {name: Twoshape-Client, in: header, description: The app server's name., schema: {type: string}}
  requestBodies:
    Columns:
      required: true
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Columns"}
  responses:
    Error:
      description: An error; http-api.md lists statuses and codes. 307 redirects to the control leader.
      content:
        application/json:
          schema:
            type: object
            properties:
              code: {type: string}
              message: {type: string}
              epoch: {type: integer, format: int64}
  schemas:
    Phase: {enum: [baseline, expand, dual-shape, backfill, read-flip, site-cutover, contract]}
    Site: {enum: [a, b]}
    Columns:
      type: object
      additionalProperties: {type: [string, number, boolean, "null"]}
    VersionedRow:
      type: object
      properties:
        key: {type: string}
        version: {type: integer, format: int64}
        row: {$ref: "#/components/schemas/Columns"}
    EpochState:
      type: object
      properties:
        phase: {$ref: "#/components/schemas/Phase"}
        primary_site: {$ref: "#/components/schemas/Site"}
        sealed: {type: boolean, description: A cutover is undecided.}
    EpochSummary:
      $ref: "#/components/schemas/EpochState"
      properties:
        number: {type: integer}
    Epoch:
      $ref: "#/components/schemas/EpochState"
      properties:
        epoch: {type: integer, format: int64}
        tables:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              key: {type: string}
              default_read_shape: {type: string}
              readable_shapes: {type: array, items: {type: string}}
              writable_shapes: {type: array, items: {type: string}}
    Step:
      type: [object, "null"]
      properties:
        description: {type: string}
        gates:
          type: array
          items:
            type: object
            properties: {name: {type: string}, open: {type: boolean}, reason: {type: string}}
    Status:
      $ref: "#/components/schemas/EpochState"
      description: The main fields. An unknown lag, count or ETA is -1.
      properties:
        epoch: {type: integer, format: int64}
        active: {type: boolean, description: Every primary shard has the epoch.}
        migration: {type: [object, "null"], description: "Its field finished is true once the purge is complete. It also has old_shape_disabled and cleanup_due. Its field tables has the table, source_shape, target_shape and contract_deletes of each table; the fields of those names repeat the first. A table's contract_replaces lists those of its contract_deletes whose name a new column takes."}
        goal: {type: string, description: The command in progress.}
        next_step: {$ref: "#/components/schemas/Step"}
        blocker: {type: string}
        work: {type: object, description: "The progress of copy, backfill, verification and purge, with priority, failed_count and lossy_count."}
        lag_millis: {type: integer}
        covered_outage_seconds: {type: integer, description: "The further outage time that the log of every live node covers; -1 without writes."}
        shards: {type: array, items: {type: object}}
        shard_progress: {type: array, items: {type: object}, description: "Each primary shard's lag_millis, and its running task or null."}
        nodes: {type: array, items: {type: object}}
        app_servers: {type: array, items: {type: object}}
        problems: {type: array, items: {type: string}}
    Command:
      type: object
      required: [type]
      properties:
        type:
          enum: [start, amend, advance, rollback, verify, detach, discard, disable_old_shape, enable_old_shape, cleanup,
            cancel, pause, resume, throttle, prioritize, create_tables, add_node, drain_node, undo_drain, remove_node]
        file_name: {type: string, description: "start, amend, create_tables"}
        plan_text: {type: string, description: "start, amend"}
        allow_low_disk: {type: boolean, description: start}
        to: {$ref: "#/components/schemas/Phase", description: "advance, rollback"}
        force: {type: boolean, description: "advance, rollback, discard, disable_old_shape"}
        allow_saturated: {type: boolean, description: "advance, rollback"}
        accept_loss: {type: boolean, description: advance and detach}
        decide_at: {enum: [source, target], description: "advance, rollback"}
        abandon_move: {type: boolean, description: detach}
        table: {type: string, description: "discard, cleanup"}
        request_id: {type: string, description: cancel}
        rows_per_second_max: {type: integer, description: throttle}
        priority: {enum: [latency, speed], description: prioritize}
        schema_text: {type: string, description: create_tables}
        node: {type: object, description: add_node; use the node add command.}
        node_id: {type: integer, description: "drain_node, undo_drain, remove_node"}
    CommandResult:
      type: object
      properties:
        type: {enum: [done, waiting, refused, dry_run]}
        epoch: {$ref: "#/components/schemas/EpochSummary", description: "done, waiting"}
        message: {type: string, description: done}
        blocker: {type: string, description: waiting}
        reason: {type: string, description: refused}
        bad_input: {type: boolean, description: refused}
        steps: {type: array, items: {$ref: "#/components/schemas/Step"}, description: dry_run}
