openapi: 3.1.0
info:
  title: Orbital
  version: "1"
  license: { name: Apache-2.0, identifier: Apache-2.0 }
  description: >-
    Submit, read and follow the entries of an Orbital ledger. Clients sign their own submissions and can verify every
    proof from genesis. Times are mission milliseconds, and come with a field `NAME_utc` in RFC 3339 outside signed objects.
servers: [{ url: / }]
security: [{ token: [] }]

paths:
  /health:
    get:
      operationId: getHealth
      summary: Whether the server's home center can acknowledge entries.
      security: []
      responses:
        "200": { description: It can., content: { text/plain: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: The overview as Prometheus metrics.
      responses:
        "200": { description: The metrics., content: { application/openmetrics-text: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/overview:
    get:
      operationId: getOverview
      summary: The root head, each center's progress, and forks. Refreshed once a second.
      responses:
        "200": { description: The overview., content: { application/json: { schema: { $ref: "#/components/schemas/Overview" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/login:
    get:
      operationId: getLogin
      summary: Where the console starts an OIDC login.
      security: []
      responses:
        "200": { description: "`oidc` has `authorization_endpoint`, `client_id` and `scope`, or is null.", content: { application/json: { schema: { type: object, required: [oidc] } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: redeemLogin
      summary: Exchanges an OIDC authorization code for an ID token.
      security: []
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [code, code_verifier, redirect_uri] } } }
      responses:
        "200": { description: The ID token., content: { application/json: { schema: { type: object, required: [token] } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/names:
    get:
      operationId: listNames
      summary: The names of satellites and centers that `orbital serve --names` has read. No proof covers them.
      parameters:
        - { name: name, in: query, description: Selects the node with this name or number. An unknown or ambiguous name is an error., schema: { type: string } }
      responses:
        "200":
          description: The first name of each node.
          content:
            application/json:
              schema:
                type: object
                required: [items]
                properties:
                  items: { type: array, items: { type: object, required: [node, name], properties: { node: { $ref: "#/components/schemas/Node" }, name: { type: [string, "null"] } } } }
                  table_csv: { type: string, description: "Without `name`: every name of every node, as the table that `--names` reads." }
        default: { $ref: "#/components/responses/Error" }
  /v1/session:
    get:
      operationId: getSession
      summary: The token's principal, and the constants that a client needs to sign and to show times.
      responses:
        "200":
          description: Mission time t is shown as the UTC of `mission_start_unix_ms + t`, and is reached at the wall time `clock_origin_unix_ms + t / clock_speed`.
          content:
            application/json:
              schema: { type: object, required: [principal, name, key, roles, genesis_hash, mission_start_unix_ms, clock_origin_unix_ms, clock_speed] }
        default: { $ref: "#/components/responses/Error" }
  /v1/commands/{id}/expediting:
    parameters: [{ $ref: "#/components/parameters/Command" }]
    get:
      operationId: getExpeditingGain
      summary: When a waiting command would be on board with up to 24 extra ground passes, if no pass is missed.
      description: The code is `not-found` without `orbital serve --opportunities`, `too-late` if the command no longer waits, and `cannot-expedite` if the opportunities are outdated or a node that it needs is down.
      responses:
        "200":
          description: Unproven advice. A time is null if it is more than four days ahead.
          content:
            application/json:
              schema:
                type: object
                required: [pass_count, planned_on_board_at_ms, expedited_on_board_at_ms]
                properties:
                  pass_count: { type: integer }
                  planned_on_board_at_ms: { type: [integer, "null"] }
                  expedited_on_board_at_ms: { type: [integer, "null"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/commands/{id}:
    parameters: [{ $ref: "#/components/parameters/Command" }]
    get:
      operationId: getCommandDetail
      summary: A command of any center, with its signed bytes and the votes that it waits for.
      description: The code is `not-found` only if every center was read to its end, and `retry` otherwise.
      responses:
        "200":
          description: The command.
          content:
            application/json:
              schema:
                allOf: [{ $ref: "#/components/schemas/Command" }]
                required: [order_hex, votes]
                properties:
                  order_hex: { type: string, contentEncoding: base16, description: The encoded order that operators sign. }
                  votes:
                    description: A gateway's unproven account. Null unless the stage is `awaiting-root` and a gateway answers.
                    type: [object, "null"]
                    required: [gateway, phase, height, voters, missing]
                    properties:
                      phase: { enum: [proposal, prepare, commit, witness, final], description: In `proposal` no block holds the command yet. }
                      missing:
                        description: By `next_pass`, which is the `center` and `start_ms` of the next planned downlink without a silent node, or null.
                        type: array
                        items: { type: object, required: [satellite, is_silent, next_pass] }
        default: { $ref: "#/components/responses/Error" }
  /v1/registry:
    get:
      operationId: getRegistry
      summary: The keys and tables of the newest root head, laid out as in the genesis file.
      responses:
        "200":
          description: The registry.
          content: { application/json: { schema: { type: object, required: [committee, centers, principals, hazard_table] } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/passes:
    get:
      operationId: listPasses
      summary: The planned contacts that overlap an interval; at most 20,000. Give each bound in one of its two forms.
      parameters:
        - { name: from_ms, in: query, schema: { $ref: "#/components/schemas/Count" } }
        - { name: to_ms, in: query, schema: { $ref: "#/components/schemas/Count" } }
        - &from_utc { name: from_utc, in: query, description: Instead of from_ms., schema: { type: string, format: date-time } }
        - &to_utc { name: to_utc, in: query, description: Instead of to_ms., schema: { type: string, format: date-time } }
      responses:
        "200":
          description: One item per direction, in order of start.
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Pass" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/bookings:
    get:
      operationId: listBookings
      summary: The planned and the requested passes that overlap an interval, by default from now on; at most 20,000.
      parameters:
        - { name: from_ms, in: query, schema: { $ref: "#/components/schemas/Count" } }
        - { name: to_ms, in: query, schema: { $ref: "#/components/schemas/Count" } }
        - *from_utc
        - *to_utc
        - { name: node, in: query, description: A satellite or center., schema: { $ref: "#/components/schemas/NodeOrName" } }
      responses:
        "200":
          description: One item per pass, in order of start.
          content:
            application/json:
              schema:
                type: object
                required: [time_ms, base_plan, items]
                properties:
                  base_plan: { $ref: "#/components/schemas/Hash" }
                  items: { type: array, items: { $ref: "#/components/schemas/Booking" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/blobs:
    post:
      operationId: uploadBlob
      summary: Upload a software image of at most 64 MiB to the gateways. Needs the operator role.
      parameters:
        - name: signature
          in: query
          required: true
          description: The caller's Ed25519 signature on the statement `orbital/1/blob-upload`, which is its principal, the image's SHA-256 digest and its size.
          schema: { type: string, pattern: "^[0-9a-f]{128}$" }
      requestBody: { required: true, content: { application/octet-stream: {} } }
      responses:
        "200":
          description: What a software load names the image by.
          content:
            application/json:
              schema:
                type: object
                required: [digest, size]
                properties: { digest: { $ref: "#/components/schemas/Hash" }, size: { $ref: "#/components/schemas/Count" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/checkpoint:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    get:
      operationId: getCheckpoint
      summary: A recent checkpoint of the current epoch as a C2SP signed note, with a quorum's signatures.
      responses:
        "200": { description: The note., content: { text/plain: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/sequence:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    get:
      operationId: getNextSequence
      summary: The epoch and sequence number for the caller's next submission.
      responses:
        "200":
          description: The numbers.
          content:
            application/json:
              schema:
                type: object
                required: [epoch, sequence, previous_stream_tag, format, proof]
                properties:
                  epoch: { $ref: "#/components/schemas/Count" }
                  sequence: { $ref: "#/components/schemas/Count" }
                  previous_stream_tag:
                    type: integer
                    description: The stream tag of the caller's previous submission, or 0. A new stream must have another one.
                  format:
                    type: integer
                    description: The fleet's format. From 4 on, a submission may ask for its whole stream identifier in its leaves.
                  proof:
                    type: [object, "null"]
                    description: The proof of the epoch's last entry, if it has one. Whatever takes `sequence` lies beyond its `tree_size`.
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/entries:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    get:
      operationId: searchEntries
      summary: Find the entries that satisfy every given filter.
      parameters: &search
        - &kind { name: kind, in: query, schema: { $ref: "#/components/schemas/EntryKind" } }
        - &satellite { name: satellite, in: query, schema: { $ref: "#/components/schemas/NodeOrName" } }
        - &client { name: client, in: query, description: The principal that submitted the entry., schema: { type: integer, minimum: 0, maximum: 4294967295 } }
        - &from_ms { name: from_ms, in: query, description: Inclusive., schema: { $ref: "#/components/schemas/Count" } }
        - &to_ms { name: to_ms, in: query, description: Exclusive., schema: { $ref: "#/components/schemas/Count" } }
        - *from_utc
        - *to_utc
        - &packet_digest { name: packet_digest, in: query, description: The SHA-256 of a packet or image., schema: { $ref: "#/components/schemas/Hash" } }
        - &cursor { name: cursor, in: query, description: "Results come after this Position. A stream also takes the id of an event.", schema: { type: string } }
        - &order { name: order, in: query, schema: { enum: [ascending, descending], default: descending } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Page"
                properties: { items: { type: array, items: { $ref: "#/components/schemas/Entry" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: submitEntries
      summary: Log a signed submission. Repeating the request returns the first result.
      requestBody: { $ref: "#/components/requestBodies/Submission" }
      responses: &submitted
        "200": { description: The submission's last entry., content: { application/json: { schema: { $ref: "#/components/schemas/ProvenEntry" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/entries/{position}:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    get:
      operationId: getEntry
      summary: One entry with its status and proof.
      parameters:
        - { name: position, in: path, required: true, schema: { $ref: "#/components/schemas/Position" } }
        - { name: leaf_hash, in: query, description: Selects the entry of a branch that lost., schema: { $ref: "#/components/schemas/Hash" } }
        - { name: wait_s, in: query, description: Wall seconds to wait for root-final or orphaned., schema: { type: integer, minimum: 0, maximum: 60, default: 0 } }
      responses:
        "200": { description: The entry., content: { application/json: { schema: { $ref: "#/components/schemas/ProvenEntry" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/entries/{position}/signature:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    get:
      operationId: getSubmissionSignature
      summary: The signature of the submission that holds the entry. It tells apart equal submissions of two processes with one key.
      parameters:
        - { name: position, in: path, required: true, schema: { $ref: "#/components/schemas/Position" } }
      responses:
        "200":
          description: The Ed25519 signature. Verify it on the submission.
          content:
            application/json:
              schema: { type: object, required: [signature], properties: { signature: { type: string, pattern: "^[0-9a-f]{128}$" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/batches:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    get:
      operationId: searchBatches
      summary: The search of searchEntries, with the results as batch proofs.
      parameters: [*kind, *satellite, *client, *from_ms, *to_ms, *from_utc, *to_utc, *packet_digest, *cursor, *order,
                   &batch_limit { name: limit, in: query, description: Counts entries., schema: { type: integer, minimum: 1, maximum: 32768, default: 100 } }]
      responses:
        "200":
          description: One page. `order` applies to the proofs; within each, entries are in log order.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Page"
                properties: { items: { type: array, items: { $ref: "#/components/schemas/BatchProof" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/batches/{position}:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    get:
      operationId: readRange
      summary: Consecutive entries of one epoch, from the position on, as batch proofs. It does not use the search index.
      parameters:
        - { name: position, in: path, required: true, schema: { $ref: "#/components/schemas/Position" } }
        - *batch_limit
      responses:
        "200":
          description: One page. `next_position` is null at the end of the center's log, and of an epoch that can still get entries. Contested entries get the error `forked`.
          content:
            application/json:
              schema:
                type: object
                required: [items, next_position]
                properties:
                  items: { type: array, items: { $ref: "#/components/schemas/BatchProof" } }
                  next_position: { oneOf: [{ $ref: "#/components/schemas/Position" }, { type: "null" }] }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/batch-events:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    get:
      operationId: subscribeBatches
      summary: The stream of subscribeEntries, with `batch` events that hold a BatchProof instead of `entry` events.
      parameters: *search
      responses:
        "200": { description: The stream., content: { text/event-stream: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/events:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    get:
      operationId: subscribeEntries
      summary: Follow the matching entries in log order, from the cursor or the beginning.
      description: >-
        Server-sent events. An `entry` event holds an Entry, and its id resumes the stream without a gap through the
        header Last-Event-ID or the parameter `cursor`, also across a ruling of the root. The id is the entry's
        Position, followed by `~` and further text while a ruling can change what precedes it. An `orphaned` event holds
        the Position from which all entries must be discarded, because they may have lost a fork or because a ruling has
        made earlier ones final. The stream continues there.
        An `error` event holds an Error and ends the stream. At lost or withheld entries, the stream waits until their
        epoch is closed, and then ends with an Error that has `unreadable_range`. `order` and `limit` have no effect.
      parameters: *search
      responses:
        "200": { description: The stream., content: { text/event-stream: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/commands:
    get:
      operationId: listFleetCommands
      summary: The commands of all centers that satisfy every given filter, each once, by the time of their first entry.
      parameters: &commandFilters
        - { name: center, in: query, description: A center that logged the order., schema: { $ref: "#/components/schemas/NodeOrName" } }
        - { name: satellite, in: query, schema: { $ref: "#/components/schemas/NodeOrName" } }
        - { name: stage, in: query, explode: false, schema: { type: array, minItems: 1, items: { $ref: "#/components/schemas/Stage" } } }
        - { name: class, in: query, schema: { enum: [routine, hazardous] } }
        - { name: id_prefix, in: query, description: The first digits of the identifier. Several commands can share them., schema: { type: string, pattern: "^[0-9a-fA-F]{1,64}$" } }
        - { name: is_terminal, in: query, description: "`false` selects the commands in flight.", schema: { type: boolean } }
        - { name: condition, in: query, description: "`approvable`: it lacks an approval that it can still get. `run-unknown`: its explanation has `is_run_unknown`.", schema: { enum: [approvable, run-unknown] } }
        - { name: kind, in: query, description: Any other kind of entry is an error., schema: { enum: [command] } }
        - { name: client, in: query, description: The principal that logged the order or its approval., schema: { type: integer, minimum: 0, maximum: 4294967295 } }
        - { name: from_ms, in: query, description: Inclusive; the time of that entry., schema: { $ref: "#/components/schemas/Count" } }
        - { name: to_ms, in: query, description: Exclusive., schema: { $ref: "#/components/schemas/Count" } }
        - *from_utc
        - *to_utc
        - { name: packet_digest, in: query, description: The SHA-256 of a packet or image., schema: { $ref: "#/components/schemas/Hash" } }
        - { name: cursor, in: query, description: The `next_cursor` of the previous page., schema: { type: string } }
        - { name: order, in: query, schema: { enum: [ascending, descending], default: descending } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses: &commandPage
        "200": { description: One page., content: { application/json: { schema: { $ref: "#/components/schemas/CommandPage" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/satellites/{satellite}/history:
    parameters: [{ name: satellite, in: path, required: true, schema: { $ref: "#/components/schemas/NodeOrName" } }]
    get:
      operationId: proveHistory
      summary: Every command that the satellite ran in a period, its signers, and the proof that none is left out.
      parameters:
        - { name: from_ms, in: query, description: Inclusive; by the satellite's clock., schema: { $ref: "#/components/schemas/Count" } }
        - { name: to_ms, in: query, description: Inclusive. The default is just before its newest root-final statement., schema: { $ref: "#/components/schemas/Count" } }
        - *from_utc
        - *to_utc
      responses:
        "200": { description: A file for `orbital verify`., content: { application/json: { schema: { $ref: "#/components/schemas/History" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/commands:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    get:
      operationId: listCommands
      summary: The same as `/v1/commands?center=`. The order is that of the log, and a cursor is a position.
      parameters: *commandFilters
      responses: *commandPage
    post:
      operationId: issueCommand
      summary: Log a submission of commands that each have an operator's signature.
      requestBody: { $ref: "#/components/requestBodies/Submission" }
      responses: *submitted
  /v1/centers/{center}/commands/{id}:
    parameters: [{ $ref: "#/components/parameters/Center" }, { $ref: "#/components/parameters/Command" }]
    get:
      operationId: getCommand
      summary: What all centers have logged about a command, and when it should be root-final and uplinked.
      responses:
        "200": { description: The command., content: { application/json: { schema: { $ref: "#/components/schemas/Command" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/commands/{id}/approvals:
    parameters: [{ $ref: "#/components/parameters/Center" }, { $ref: "#/components/parameters/Command" }]
    post:
      operationId: approveCommand
      parameters: &consent [{ name: allow_conflicts, in: query, description: Consent to its conflicts., schema: { type: boolean } }]
      summary: Log a submission of the command with the operator's and an approver's signatures, unless its cancellation has been logged.
      requestBody: { $ref: "#/components/requestBodies/Submission" }
      responses: *submitted
  /v1/centers/{center}/commands/{id}/countersignatures:
    parameters: [{ $ref: "#/components/parameters/Center" }, { $ref: "#/components/parameters/Command" }]
    post:
      operationId: countersignCommand
      summary: Log a submission of an approved command with its present signatures and the caller's. The caller is in `pending_countersigners` until that copy is on board.
      requestBody: { $ref: "#/components/requestBodies/Submission" }
      responses: *submitted
  /v1/attachments/{digest}:
    parameters: [{ name: digest, in: path, required: true, schema: { $ref: "#/components/schemas/Hash" } }]
    get:
      operationId: getAttachment
      summary: The entry with an attached file, from any center. The file is `leaf.entry.bytes`, in hexadecimal.
      responses:
        "200": { description: The entry., content: { application/json: { schema: { $ref: "#/components/schemas/ProvenEntry" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/head:
    get:
      operationId: getHead
      summary: The newest root head with its state, which verifies from genesis.
      responses:
        "200":
          description: An encoded RootSnapshot.
          content:
            application/json:
              schema: { type: object, required: [snapshot_hex, time_ms, time_utc] }
        default: { $ref: "#/components/responses/Error" }
  /v1/dictionary:
    get:
      operationId: listDictionaryCommands
      summary: The commands of the current dictionary.
      responses:
        "200":
          description: Each command with its arguments.
          content:
            application/json:
              schema: { type: object, required: [digest, commands] }
        default: { $ref: "#/components/responses/Error" }
  /v1/dictionaries/{digest}:
    parameters: [{ name: digest, in: path, required: true, schema: { $ref: "#/components/schemas/Hash" } }]
    get:
      operationId: getDictionary
      summary: A dictionary that the registry names.
      responses:
        "200":
          description: Its XTCE files, joined by NUL.
          content:
            application/json:
              schema: { type: object, required: [text] }
        default: { $ref: "#/components/responses/Error" }
  /v1/packets:
    post:
      operationId: encodePacket
      summary: Encode a command of the current dictionary. Nothing is logged.
      requestBody: { required: true, content: { application/json: { schema: { type: object, required: [command], properties: { arguments: { type: object } } } } } }
      responses:
        "200":
          description: The packet, and the digest for its order.
          content:
            application/json:
              schema: { type: object, required: [packet_hex, dictionary, decoded] }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/forecasts:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    post:
      operationId: forecastOrders
      summary: A dry run of up to 2,000 orders, as if they were issued and approved now. Nothing is logged.
      requestBody: { required: true, content: { application/json: { schema: { type: object, required: [orders] } } } }
      responses:
        "200":
          description: For each order its class, decoded, forecast, miss_probability, image_sent_bytes and conflicts, as in a Command.
          content:
            application/json:
              schema: { type: object, required: [items] }
        default: { $ref: "#/components/responses/Error" }
  /v1/images:
    get:
      operationId: listInstalledImages
      summary: The image that each satellite has loaded last, by its signed outcomes.
      responses:
        "200":
          description: Each satellite with its image, which is null if unknown_cause is no-load, uncertain-load or lost-disk. last_load is its last success, and uncertain_load one that may have started since. Both have command, image, outcome and time_ms.
          content:
            application/json:
              schema: { type: object, required: [items, is_complete, unread_logs] }
        default: { $ref: "#/components/responses/Error" }
  /v1/campaigns:
    get:
      operationId: listCampaigns
      summary: The newest 1,000 campaigns of all centers.
      responses:
        "200":
          description: Each with its id, name, command_count, stage_counts, status_counts (an open command counts under its decisive obstacle), cancellation_request_count, authorized_cancellation_count, center, signers and issued_at_ms.
          content:
            application/json:
              schema: { type: object, required: [items, total_count, is_complete, unread_logs] }
        default: { $ref: "#/components/responses/Error" }
  /v1/campaigns/{id}:
    parameters: [{ $ref: "#/components/parameters/Command" }]
    get:
      operationId: getCampaign
      summary: Every command of a campaign, in order.
      parameters:
        - { name: center, in: query, description: "Where the caller would log a cancellation; by default at any open center. `actions.cancel` omits the commands that it has cancelled there.", schema: { $ref: "#/components/schemas/NodeOrName" } }
      responses:
        "200":
          description: The campaign.
          content:
            application/json:
              schema: { type: object, required: [id, name, stage_counts, status_counts, cancellation_request_count, authorized_cancellation_count, actions, commands],
                        properties: { actions: { $ref: "#/components/schemas/Actions" },
                                      commands: { type: array, items: { $ref: "#/components/schemas/Command", required: [order_hex] } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/centers/{center}/campaigns/{id}/approvals:
    parameters: [{ $ref: "#/components/parameters/Center" }, { $ref: "#/components/parameters/Command" }]
    post:
      operationId: approveCampaign
      parameters: *consent
      summary: Log a submission of the campaign's commands with both signatures, unless one of its commands can no longer be approved.
      requestBody: { $ref: "#/components/requestBodies/Submission" }
      responses: *submitted
  /v1/centers/{center}/campaigns/{id}/cancellations:
    parameters: [{ $ref: "#/components/parameters/Center" }, { $ref: "#/components/parameters/Command" }]
    post:
      operationId: cancelCampaign
      summary: Log a submission of cancellations of the campaign's commands. The caller must be able to cancel each alone.
      requestBody: { $ref: "#/components/requestBodies/Submission" }
      responses: *submitted
  /v1/centers/{center}/commands/{id}/cancellations:
    parameters: [{ $ref: "#/components/parameters/Center" }, { $ref: "#/components/parameters/Command" }]
    post:
      operationId: cancelCommand
      summary: Log a submission of the command's cancellation. It holds only once the target has signed `cancelled`.
      requestBody: { $ref: "#/components/requestBodies/Submission" }
      responses: *submitted
  /v1/centers/{center}/bookings:
    parameters: [{ $ref: "#/components/parameters/Center" }]
    post:
      operationId: requestBookings
      summary: Log a submission of notices that add or cancel bookings, or declare outages or maintenance. Needs the planner role.
      requestBody: { $ref: "#/components/requestBodies/Submission" }
      responses: *submitted

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: "`orbital token` prints one. With --oidc-issuer, an ID token can read." }
  parameters:
    Center: { name: center, in: path, required: true, schema: { $ref: "#/components/schemas/NodeOrName" } }
    Command: { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Hash" } }
  requestBodies:
    Submission:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [submission_hex]
            additionalProperties: false
            properties:
              submission_hex: { type: string, contentEncoding: base16, description: The encoded submission of the caller and its signature. }
  responses:
    Error: { description: The request failed., content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } } }
  schemas:
    Count: { type: integer, minimum: 0 }
    Node: { type: integer, minimum: 1, maximum: 65535, description: A center from 1001 to 10000 or else a satellite. }
    NodeOrName: { anyOf: [{ $ref: "#/components/schemas/Node" }, { type: string, description: A name of `orbital serve --names`. }] }
    Hash: { type: string, pattern: "^[0-9a-fA-F]{64}$" }
    Position: { type: string, pattern: "^[0-9]+:[0-9]+$", description: "EPOCH:INDEX" }
    Status: { enum: [ground-final, root-final, contested, orphaned] }
    EntryKind: { enum: [telemetry, command-record, operator-action, command, delivery, outcome, governance, closing, chain-link, chain-head, plan-change, attachment] }
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          description: After `retry`, repeat the identical request; a submission may or may not have been logged.
          enum: [invalid-request, unauthorized, forbidden, not-found, method-not-allowed, retry, sequence-gap, sequence-conflict, cancellation-limit, epoch-closed,
                 forked, orphaned, unavailable, too-late, cannot-expedite, cancellation-requested, already-approved, conflict, conflicting-heads]
        message: { type: string }
        reason: { $ref: "#/components/schemas/RefusalReason" }
        unreadable_range:
          description: The root-final entries at the end of a closed epoch that no center can prove to a subscriber.
          type: object
          required: [position, end_index, next_cursor]
          properties:
            position: { $ref: "#/components/schemas/Position" }
            end_index: { type: integer, description: Exclusive. }
            next_cursor: { type: string, description: Resumes the stream at the start of the next epoch. }
    RefusalReason:
      description: Why the caller may not approve, cancel or confirm.
      enum: [null, missing-role, outside-limits, already-signed, already-approved, not-countersignable, part-of-campaign, author-revoked, unsigned, orphaned, expired, wrong-incarnation,
             invalid, cancellation-requested, too-late, not-held, wrong-boot, not-cancellable, not-a-signer, unknown-target, nothing-to-cancel,
             no-group, not-approved, superseded, member-unreported, conflict, repeated, repetition-unknown]
    Actions:
      description: Whether the token's principal may `approve`, `cancel` and, except for a campaign, `confirm` and `countersign` now. A single command also has `replace`, `add_alternative`, `select` and `select_none`.
      type: object
      required: [approve, cancel]
      additionalProperties:
        type: object
        required: [is_allowed, effect, request, reason, code, text]
        properties:
          is_allowed: { type: boolean }
          effect:
            description: What the signature does. The order of a request must have `needs_approver`.
            enum: [null, release, cancel, confirm, request-cancellation, request-confirmation, request-approval, countersign,
                   select, select-none, request-selection, request-selection-of-none]
          request: { type: [string, "null"], description: Another person's request. Approve it instead of issuing a new order. }
          reason: { $ref: "#/components/schemas/RefusalReason" }
          code: { type: [string, "null"], description: The error code with which the server would refuse the submission. }
          text: { type: string, description: The effect or the reason in words. }
          command_ids: { type: array, description: The commands of a campaign that the action covers. }
          group: { type: object, description: "Of `replace` and `add_alternative`: the `group` of the new order, which also has `needs_approver`." }
          order: { type: object, description: "Of `select` and `select_none`: the order to sign, after a random `nonce` has replaced its zeros." }
          order_hex: { type: string, description: The encoding of `order`. Its first 16 bytes are the nonce. }
          format: { enum: [3, 4, 5], description: "Of `cancel`. With 3, sign one `cancel` order per command. From 4 on, a `cancel-commands` order with each `command` as evidence has authority too." }
    Page:
      type: object
      required: [items, next_cursor, indexed_until, is_current, is_complete]
      properties:
        next_cursor: { oneOf: [{ $ref: "#/components/schemas/Position" }, { type: "null" }] }
        indexed_until: { $ref: "#/components/schemas/Position", description: "Every entry below it is indexed, in all epochs." }
        is_current:
          type: boolean
          description: >-
            False if the page passes over entries that the server cannot read at present, because the center is down,
            has a fork that the root has not ruled on, or withholds them.
        is_complete:
          type: boolean
          description: >-
            True if the page accounts for every entry that was ground-final when the request arrived. False if is_current
            is, or if the page passes over an epoch that ended without a closing entry, whose entries may not all survive.
    Entry:
      type: object
      required: [center, position, status, leaf, leaf_hash]
      properties:
        leaf_hash: { $ref: "#/components/schemas/Hash" }
        center: { $ref: "#/components/schemas/Node" }
        position: { $ref: "#/components/schemas/Position" }
        status: { $ref: "#/components/schemas/Status" }
        command_id: { $ref: "#/components/schemas/Hash", description: Present if the entry is an order or a delivery or outcome of one. }
        time_utc: { type: [string, "null"], format: date-time }
        text: { type: string, description: The content of an operator action in UTF-8. }
        leaf:
          type: object
          required: [time_ms, client, sequence, position, entry]
          properties:
            time_ms: { $ref: "#/components/schemas/Count" }
            client: { $ref: "#/components/schemas/Count" }
            sequence: { $ref: "#/components/schemas/Count" }
            position: { $ref: "#/components/schemas/Count", description: The entry's index within its submission. }
            entry: { type: object, required: [kind], properties: { kind: { $ref: "#/components/schemas/EntryKind" } } }
    BatchProof: { type: string, contentEncoding: base64, description: An encoded BatchProof; docs/http-api.md describes it. }
    ProvenEntry:
      $ref: "#/components/schemas/Entry"
      required: [proof, is_witnessed]
      properties:
        is_witnessed: { type: boolean, description: "Whether `proof` is against a witnessed header, not a final head." }
        holding_center_count:
          type: integer
          description: >-
            An unproven lower bound on the centers that hold the entry, from the server's last poll of their validators.
            Present in the read of a ground-final or root-final entry.
        other_branches:
          type: array
          description: The entries that other branches have at the position. Absent if there is none.
          items: { $ref: "#/components/schemas/ProvenEntry" }
        proof:
          type: object
          description: A proof file for `orbital verify`.
          required: [format_version, genesis_hash, entry_hex, index, tree_size, root_hex, inclusion_hex, verdict, root_record, handovers]
    Stage:
      description: From `accepted` on, the value is one that the target has signed.
      enum: [awaiting-approval, withdrawn, awaiting-root, awaiting-uplink, uplinked, window-ended, outcome-unknown, contested,
             orphaned, accepted, executed, failed, expired, cancelled, cancelled-too-late, wrong-incarnation,
             predecessor-failed, unauthorized, held, missed, effect-unknown, wrong-boot, forwarded, replaced, not-selected, preempted]
    Signers:
      type: array
      description: The principals whose signatures verify, under the names and keys of their time.
      items: { type: object, required: [principal, name, key, key_removed_at_ms] }
    Requests:
      type: array
      items:
        type: object
        required: [id, stage, is_authorized, signers, issued_at_ms]
        properties:
          stage: { $ref: "#/components/schemas/Stage" }
          is_authorized: { type: boolean, description: It has the signatures that it needs to act on the command. }
          signers: { $ref: "#/components/schemas/Signers" }
    CommandPage:
      type: object
      required: [items, next_cursor, total_count, is_complete, unread_logs]
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/Command" } }
        next_cursor: { type: [string, "null"], description: Null on the last page. }
        total_count: { $ref: "#/components/schemas/Count", description: The matches on all pages. }
        is_complete: { type: boolean, description: Every log of every center was read to its end during this request. }
        unread_logs: { type: array, items: { type: object, required: [center, epoch, reason] } }
        indexed_until: { $ref: "#/components/schemas/Position", description: "For one center: later commands may be missing." }
    History:
      type: object
      required: [format, format_version, genesis_hash, summary, entries, root_records, head_hex]
      properties:
        summary:
          type: object
          required: [satellite, from_ms, to_ms, is_complete, gaps, commands, content_hash]
          properties:
            is_complete: { type: boolean, description: There is no gap. }
            gaps:
              type: array
              items:
                type: object
                required: [kind]
                properties:
                  kind: { enum: [unproven-period, missing-links, branched-chain, missing-order, missing-authorization, missing-admission, missing-governance] }
            adjacent_runs:
              type: array
              description: The runs that only the satellite's clock places outside the period. Absent if there is none.
              items: { type: object, required: [id, outcome, time_ms] }
            commands:
              type: array
              items:
                type: object
                required: [id, outcome, time_ms, record]
                properties:
                  outcome: { enum: [executed, forwarded, failed, effect-unknown, wrong-incarnation] }
                  record:
                    type: [object, "null"]
                    required: [order, class, signers, is_authorized, registry_sequence, location, logged_at_ms]
                    properties: { signers: { $ref: "#/components/schemas/Signers" } }
    Command:
      type: object
      required: [id, stage, is_terminal, class, is_authorized, registry_sequence, is_registry_history_complete, command, signers,
                 location, status, claimed_location, cancellations, confirmations, deliveries, outcomes, held_boot, unread_centers]
      properties:
        id: { $ref: "#/components/schemas/Hash" }
        stage: { $ref: "#/components/schemas/Stage" }
        is_terminal: { type: boolean, description: Nothing further is expected. }
        class: { enum: [routine, hazardous] }
        is_authorized: { type: boolean, description: It has every signature that its class needs. }
        registry_sequence: { $ref: "#/components/schemas/Count", description: The `governance_sequence` of the registry that was applied. }
        is_registry_history_complete: { type: boolean, description: "If false, former keys and names may be unknown." }
        signers: { $ref: "#/components/schemas/Signers" }
        cancellations: { $ref: "#/components/schemas/Requests" }
        confirmations: { $ref: "#/components/schemas/Requests" }
        group:
          description: Its replacements, alternatives and selections. At most one command of a group runs.
          type: [object, "null"]
          required: [id, orders]
          properties:
            orders:
              $ref: "#/components/schemas/Requests"
              items:
                required: [role, revision, choice]
                properties: { role: { enum: [original, replacement, alternative, selection] } }
        conflicts:
          description: While it is open and hazardous, up to 256 other such commands of its target whose start times can overlap.
          type: array
          items: { $ref: "#/components/schemas/Hash" }
        conflict_details: { type: array, items: { type: object, required: [id, stage, author, start_ms, end_ms, needs_consent] } }
        may_have_more_conflicts: { type: boolean, description: "A center was unread, or the list was cut." }
        attachments:
          description: Absent in lists. A CDM's `conjunction` has `tca`, `miss_distance_m`, `collision_probability` and `object_names`.
          type: array
          items: { type: object, required: [name, digest, size, is_available, conjunction, text] }
        repeated_as: { type: string, description: The command as which its mission gate has issued the packet again. Cancel or replace that one. }
        held_boot: { type: [string, "null"], description: The boot that a confirmation must name. }
        unread_centers: { type: array, description: They may have logged more about it., items: { $ref: "#/components/schemas/Node" } }
        claimed_location:
          type: [object, "null"]
          description: "Set if `location` is the target's copy: where the order should have been logged, but was not found."
        command: { type: object, required: [order, signatures] }
        location: { type: object, required: [log, index] }
        status: { $ref: "#/components/schemas/Status" }
        leaf_hash: { $ref: "#/components/schemas/Hash", description: Of the entry at `location`. It selects the branch of a proof. }
        deliveries: { type: array, items: { type: object, required: [command, event, time] } }
        outcomes: { type: array, items: { type: object, required: [command, center, satellite, kind, time] } }
        outcome_locations: { type: array, description: The entries with those outcomes., items: { type: object, required: [log, index] } }
        replaced_key_outcomes:
          type: array
          description: Signed only with a key that had been replaced when they were logged. They set no stage.
          items: { type: object, required: [command, center, satellite, kind, time] }
        actions: { $ref: "#/components/schemas/Actions" }
        pending_countersigners: { type: array, items: { type: object, required: [principal, name] } }
        explanation:
          description: What is known about the command, what it waits for and until when.
          type: object
          required: [awaited, expected_ms, is_run_unknown, obstacles, forecast_state, warnings, text]
          properties:
            awaited: { enum: [null, approval, root-finality, quorum, uplink, acceptance, capacity, image-upload, start, confirmation, selection, cancellation, outcome] }
            expected_ms: { type: [integer, "null"] }
            is_run_unknown: { type: boolean, description: "It may have taken effect, and its target has not signed that it has." }
            is_decision_late: { type: boolean, description: "It is expected to run, because the replacement or selection that would end it takes effect too late." }
            decision_deadline_ms: { type: [integer, "null"], description: "Of an open replacement or selection: when another command of its group starts without it." }
            obstacles:
              type: array
              description: Why it is not expected to start, with the decisive cause first.
              items:
                type: object
                required: [kind, text]
                properties:
                  kind:
                    enum: [cancelled, contested, fork-lost, epoch-closed, unapprovable, deadline-passed, wrong-incarnation, voided, voiding-pending, outside-limits,
                           cancellation-pending, cancellation-uncertain, cancellation-voided, predecessor-stopped, image-missing, stalled,
                           approval-orphaned, voided-copy-sent, preempted, decision-pending, decision-uncertain, selection-uncertain, unselected, selection-pending]
                  text: { type: string }
            forecast_state: { enum: [available, none, unknown], description: "`unknown`: it could have a forecast, but an input was not read." }
            warnings: { type: array, description: The sentences of `text` that apply even beside a forecast., items: { type: string } }
            text: { type: string }
        cancellation_request: { type: [object, "null"], description: The item of `cancellations` that may still stop the command. }
        author: { type: [string, "null"], description: The name of the order's owner. Null if the owner has not signed. }
        decoded: { $ref: "#/components/schemas/Decoding" }
        image_sent_bytes: { type: [integer, "null"], description: What gateways have sent of the image of a load that is under way. }
        miss_probability: { type: [number, "null"], description: The share of missed passes that the forecast assumes. }
        forecast:
          description: For a command that is under way and waits for more than a pass; from the plan and gateways' unproven reports. Null once it may have run, and while it has an obstacle.
          type: [object, "null"]
          required: [root_final, uplinked, executed, on_time_probability, warning, awaited]
          properties:
            root_final: { $ref: "#/components/schemas/Estimate" }
            uplinked: { $ref: "#/components/schemas/Estimate" }
            executed: { $ref: "#/components/schemas/Estimate" }
            on_time_probability: { type: number, description: That it is ready to run by its last start time. }
            warning: { enum: [null, may-miss-window, expected-to-miss-window] }
            awaited:
              type: [object, "null"]
              description: Why `executed` has no expected time. A `quorum` also has `available_count` and `quorum_size`.
              required: [kind]
              properties: { kind: { enum: [quorum, center, target, station, planned-passes, predecessor] } }
    Decoding:
      type: [object, "null"]
      description: The packet under the dictionary that its order names. Null for any other action.
      required: [result, text]
      properties:
        result: { enum: [decoded, ambiguous, undecodable] }
        text: { type: string, description: One line with control characters escaped. }
        name: { type: string }
        arguments:
          type: array
          description: "`raw` is the number in the packet if a calibrator or a time scale converts it, and otherwise absent."
          items: { type: object, required: [name, value, unit, text] }
        warnings: { type: array, items: { type: string } }
        candidates: { type: array, items: { type: string } }
        reason: { type: string, description: Why the packet is undecodable. }
    Estimate:
      type: object
      description: A time is null if the plan has no way to get there within a week.
      required: [expected_ms, late_ms]
      properties:
        expected_ms: { type: [integer, "null"], description: The median. }
        late_ms: { type: [integer, "null"], description: About the 90th percentile. }
    Pass:
      type: object
      required: [start_ms, end_ms, sender, receiver, bytes_per_s, result, has_down_node]
      properties:
        result: { enum: [null, heard, missed, gateway-down], description: Null unless a gateway reports the pass. }
        has_down_node: { type: boolean, description: Whether either end is down or unreachable now. }
      patternProperties: { _utc$: { type: [string, "null"], format: date-time } }
      additionalProperties: { $ref: "#/components/schemas/Count" }
    Booking:
      type: object
      required: [start_ms, end_ms, start_utc, end_utc, satellite, peer, bytes_per_s, state, requested_by, reason]
      properties:
        peer: { type: integer, description: "A center, or the other satellite of a crosslink." }
        state: { enum: [booked, requested, refused, cancellation-requested, cancellation-refused, cancelled] }
        requested_by: { type: [integer, "null"], description: The principal whose request concerns the pass. }
        reason: { type: [string, "null"], description: Why that request was refused. }
    NodeHealth:
      type: object
      required: [state, last_heard_at_ms, consecutive_miss_count, observed_pass_count, failed_pass_count, outage_probability]
      properties:
        state: { enum: [responsive, silent, down, unreachable, unknown] }
        observed_pass_count: { type: integer, description: Its planned passes of the last 3 days that a gateway reports. }
    FleetHealth:
      type: object
      description: From the gateways' unproven reports of their passes; docs/monitoring.md defines the states.
      required: [satellites, stations, non_voting_satellites, unadmitted_satellites, unreliable_satellites, quorum, miss_probability]
      properties:
        satellites: { type: object, additionalProperties: { $ref: "#/components/schemas/NodeHealth" } }
        stations: { type: object, description: By center., additionalProperties: { $ref: "#/components/schemas/NodeHealth" } }
        quorum:
          type: object
          required: [state, size, voting_count, unknown_count]
          properties: { state: { enum: [reachable, at-risk, lost, unknown] } }
    Overview:
      type: object
      required: [time_ms, clock_speed, genesis_hash, head, satellites, quorum_size, has_witness_votes, retired_centers, age_ms, head_age_ms, blocks_in_flight, centers, forks, center_alerts, has_plan, health, planner, outages, maintenance, command_alerts]
      properties:
        planner:
          description: The planner service. While it is active, its first instance books. Null if no gateway answers.
          type: [object, "null"]
          required: [state, instances]
          properties:
            state: { enum: [unused, active, down] }
            instances:
              type: array
              items: { type: object, required: [instance, term, expires_at_ms, input_error, cycle_error, element_age_h, endpoint_errors] }
        maintenance: { type: [array, "null"], items: { type: object, required: [node, start_ms, end_ms] } }
        outages: { type: [array, "null"], items: { type: object, required: [node, start_ms, end_ms] } }
        command_alerts:
          description: The hazardous commands that need an operator. Null until the server has read the logs.
          type: [object, "null"]
          required: [items, approvals, unread_centers]
          properties:
            approvals:
              description: Those that await approval.
              type: array
              items: { type: object, required: [id, satellite, is_due] }
            items:
              type: array
              items:
                type: object
                required: [id, satellite, kind, on_time_probability, stage, obstacle]
                properties: { kind: { enum: [held, at-risk, cancellation-at-risk, cancellation-requested, overdue, missed] } }
        health: { $ref: "#/components/schemas/FleetHealth" }
        time_ms: { $ref: "#/components/schemas/Count" }
        age_ms: { type: integer, description: Wall milliseconds since the collection of the nodes' reports began. }
        head_age_ms: { type: integer, description: Wall milliseconds since validators last confirmed `head`. }
        blocks_in_flight:
          type: [array, "null"]
          description: The votes known to the gateway with the newest head. Null if no gateway answers; newer heads may then exist in orbit.
          items: { type: object, required: [height, prepare_count, commit_count, witness_count] }
        clock_speed: { type: number, description: Mission seconds per wall second. }
        genesis_hash: { $ref: "#/components/schemas/Hash" }
        head: { type: object, required: [committee_epoch, view, height, hash] }
        satellites:
          type: array
          items:
            type: object
            required: [satellite, membership, incarnation, next_pass]
            properties:
              membership:
                description: A `candidate` is outside the quorum, and a `rekeying` satellite votes with its previous key, until it has proven the registered one.
                enum: [voter, candidate, rekeying]
        quorum_size: { $ref: "#/components/schemas/Count" }
        has_witness_votes: { type: boolean, description: Whether `quorum_size` witness votes make entries root-final in one sweep. }
        has_plan: { type: boolean, description: "False if no gateway has provided the plan, so that a null `next_pass` means unknown." }
        center_alerts:
          type: array
          description: The epochs that need a step of an operator, which `text` names.
          items: { type: object, required: [log, kind, text], properties: { kind: { enum: [forked, closed, closing, orphaned, endorser-absent, endorsement-omitted] } } }
        retired_centers: { type: array, description: Each with its last epoch. Their logs stay readable., items: { type: object, required: [center, epoch] } }
        centers:
          type: array
          items:
            type: object
            required: [center, epoch, state, size, root_final_size, indexed_size, unavailable_count, root_lag_ms, is_accepting, validator_count, ready_validator_count, validators, gateway]
            properties:
              ready_validator_count: { type: [integer, "null"], description: Null unless a quorum answers. }
              state: { enum: [accepting, stopped, forked, unknown], description: It is `unknown` if no validator answers this server. }
              size: { type: [integer, "null"], description: Null if unknown. }
              unavailable_count: { type: [integer, "null"], description: Null if unknown. }
              root_lag_ms: { type: [integer, "null"], description: The age of the oldest entry that is not root-final. Null if unknown. }
              mirror: { type: [object, "null"], description: What other centers report of their copies. Null without mirrors. An unknown figure is null., required: [mirrored_size, lag_ms, unmirrored_anchored_count, anchor_wait_ms] }
              validators: { type: array, description: The unproven reports of those that answer., items: { type: object } }
              gateway: { type: [object, "null"], description: The gateway's unproven report. }
        forks:
          type: array
          items:
            type: object
            required: [center, epoch, is_ruled, culprits, root_final_size, branches]
            properties:
              branches:
                type: array
                description: Those with entries outside the anchor, from `first_index` on. While no center serves one, the trees of the evidence, with a null `first_index`.
                items: { type: object, required: [size, root, signers, first_index] }
