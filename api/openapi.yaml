openapi: 3.1.0
info:
  title: coastpic
  version: "2"
  description: |
    Any node answers any request. Times are Unix milliseconds, UTC, and positions are WGS84 degrees.
    The binary forms are the messages of the same names in coastpic.proto.

    Status 503 always means "try again, at another node if you can", and trying again is always safe.
    Fields and routes may be added: ignore those that you do not know.
servers:
  - url: https://{node}:8401
    variables:
      node: {default: localhost}
security:
  - token: []
tags:
  - {name: sites, description: Needs the site's own token.}
  - {name: consoles, description: Needs a console's, an operator's or an administrator's token.}
  - {name: operators, description: "Needs an operator's or an administrator's token. Answers once a majority has logged it, and this node shows it."}
  - {name: administration, description: Needs an administrator's token.}
  - {name: people, description: Signing in and out.}
  - {name: monitoring}

paths:
  /v1/scans:
    post:
      tags: [sites]
      operationId: postScan
      summary: Send one site's tracks at one time, or a part of them
      description: |
        The answer comes once every report has a verdict. It is in the form that `Accept` names, or else
        in the form that was sent. A report counts at most once, however often it is sent.
      parameters:
        - {name: Content-Encoding, in: header, schema: {enum: [gzip, zstd, coastpic-differences, identity]}}
      requestBody:
        required: true
        description: At most 16 MiB unpacked, unless configured otherwise. Any type that does not name protobuf is read as JSON.
        content:
          application/json: {schema: {$ref: "#/components/schemas/Scan"}}
          application/x-protobuf: {}
      responses:
        "200": {$ref: "#/components/responses/Acknowledgement", description: "No verdict is `retry`."}
        "401": {$ref: "#/components/responses/Problem"}
        "412": {$ref: "#/components/responses/Acknowledgement", description: "The node lacks a base of these differences."}
        4XX: {$ref: "#/components/responses/Acknowledgement", description: "The whole scan is unusable, or is not this token's to send. `error` says why."}
        "503":
          $ref: "#/components/responses/Acknowledgement"
          description: Some verdicts are `retry`. If `error` is set, the scan was not read, and all of it must be sent again.

  /v1/regions:
    get:
      tags: [consoles]
      operationId: listRegions
      summary: The regions that tile the coast
      responses:
        "200":
          description: The regions.
          content:
            application/json:
              schema:
                type: object
                properties:
                  regions: {type: array, items: {$ref: "#/components/schemas/Region"}}
                  divisions: {type: array, items: {$ref: "#/components/schemas/Division"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/regions/{region}/pictures/{time}:
    get:
      tags: [consoles]
      operationId: getPicture
      summary: One picture
      parameters:
        - $ref: "#/components/parameters/Region"
        - $ref: "#/components/parameters/Time"
        - $ref: "#/components/parameters/Revision"
        - {name: stored, in: query, description: "An old picture may be given as history stores it, which is far quicker than to fuse it again.", schema: {type: boolean}}
      responses:
        "200":
          description: The same bytes from every node.
          headers:
            Coastpic-Agreement:
              description: "As `agreement` in /v1/status. It is about a recent step of the sector, which need not be this picture's."
              schema: {type: string, examples: ["agreeing=3, replicas=3, time_ms=1798761601500"]}
          content:
            application/json: {schema: {$ref: "#/components/schemas/Picture"}}
            application/x-protobuf: {}
        "404": {$ref: "#/components/responses/Problem", description: "It has not been cut, was never published, or is no longer kept."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/regions/{region}/pictures/{time}/tracks/{track}:
    get:
      tags: [consoles]
      operationId: explainTrack
      summary: Why one track is where it is
      parameters:
        - $ref: "#/components/parameters/Region"
        - $ref: "#/components/parameters/Time"
        - {name: track, in: path, required: true, description: Its id or a former one., schema: {type: string}}
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Revisions"
      responses:
        "200":
          description: The track and the reports behind it.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Explanation"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/regions/{region}/changes:
    get:
      tags: [consoles]
      operationId: listChanges
      summary: What administrators have done to the region's sector, and when its rules changed
      parameters:
        - $ref: "#/components/parameters/Region"
      responses:
        "200":
          description: The sites with which the sector began, and each act since. A change has the form of a line in a recording.
          content:
            application/json:
              schema:
                type: object
                properties:
                  first_sites: {type: array, items: {$ref: "#/components/schemas/Site"}}
                  changes: {type: array, items: {type: object, properties: {received_ms: {type: integer}, act: {$ref: "#/components/schemas/Act"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/regions/{region}/pictures:
    get:
      tags: [consoles]
      operationId: listStoredPictures
      summary: The stored pictures of up to a minute
      description: |
        Each is rounded, lacks its sources, and has a digest of its own. Seconds that were never shown, are not kept or are not
        final yet are left out. If the list cannot be completed, the connection is broken.
      parameters:
        - $ref: "#/components/parameters/Region"
        - {name: from_ms, in: query, required: true, schema: {type: integer}}
        - {name: to_ms, in: query, required: true, schema: {type: integer}}
        - {name: revision, in: query, description: The finals if left out., schema: {type: integer, enum: [0]}}
        - $ref: "#/components/parameters/Box"
      responses:
        "200":
          description: JSON Lines, one picture to a line, in order of time.
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Picture"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/regions/{region}/reports:
    get:
      tags: [consoles]
      operationId: exportReports
      summary: The logged reports that lie in a region
      description: |
        Refused and repeated reports are listed too, but for those refused for their own content, which reach no log. The list
        holds everything that was acknowledged before the request. If it cannot be completed, the connection is broken.
      parameters:
        - $ref: "#/components/parameters/Region"
        - {name: from_ms, in: query, description: The earliest `time_ms`., schema: {type: integer}}
        - {name: to_ms, in: query, description: The latest `time_ms`., schema: {type: integer}}
        - $ref: "#/components/parameters/Box"
      responses:
        "200":
          description: JSON Lines, one report to a line.
          headers:
            Coastpic-Gaps: {schema: {type: string}, description: "If some of the range is `not_kept` or `unproven`, a JSON list of `from_ms`, `to_ms` and `why`. The mail and the stored pictures have it too."}
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/LoggedReport"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/regions/{region}/mail:
    get:
      tags: [consoles]
      operationId: exportMail
      summary: The mail and the acts that a region's sector has logged
      description: With the reports of the sector's regions, they are all that its finals depend on. Mail is listed as it came, with its repeats.
      parameters:
        - $ref: "#/components/parameters/Region"
        - {name: from_ms, in: query, description: The earliest `logged_ms`., schema: {type: integer}}
        - {name: to_ms, in: query, description: The latest `logged_ms`., schema: {type: integer}}
      responses:
        "200":
          description: JSON Lines, each with `logged_ms` and one of `mail`, `act` and `scan`. The last has bearings of one of its own sites.
          content:
            application/x-ndjson: {}
        default: {$ref: "#/components/responses/Problem"}

  /v1/watch:
    get:
      tags: [consoles]
      operationId: watch
      summary: Whole pictures, as they are cut
      description: >-
        A slow reader skips to the newest. `bbox` chooses regions, and does not cut their pictures down.
        With `application/vnd.coastpic.late` in `Accept`, the comment `: late` comes twice a second while no node has the next picture.
      parameters:
        - $ref: "#/components/parameters/Regions"
        - $ref: "#/components/parameters/Box"
        - $ref: "#/components/parameters/Revisions"
        - {name: Last-Event-ID, in: header, description: "Resumes on any node, so that no region's version goes back.", schema: {type: string}}
      responses:
        "200":
          description: Server-sent events. The data of each is a Picture.
          headers:
            Missing-Regions: {description: "The regions that this node cannot reach as the stream begins. `/v1/view` has it too.", schema: {type: string}}
          content:
            text/event-stream: {}
        default: {$ref: "#/components/responses/Problem"}

  /v1/view:
    get:
      tags: [consoles]
      operationId: view
      summary: The tracks in a view, each second, in the compact form
      description: With `application/vnd.coastpic.late` in `Accept`, a frame of length 0 comes twice a second while no node has the next picture.
      parameters:
        - $ref: "#/components/parameters/Regions"
        - $ref: "#/components/parameters/Box"
        - {name: after, in: query, description: The versions already held., schema: {type: string}, example: "r01:5120,r02:5131"}
        - {name: frames, in: query, description: "With `doubts=all`, each frame says only how it differs from the last: a fifth of the bytes.", schema: {enum: [differences]}}
        - {name: doubts, in: query, description: "Adds each track's bound, witnesses, `part_of` and ellipse without its extent, and each picture's `unheard`.", schema: {enum: [all]}}
      responses:
        "200": {$ref: "#/components/responses/Frames"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/view/{time}:
    get:
      tags: [consoles]
      operationId: viewAt
      summary: One second of a view, in the compact form
      parameters:
        - $ref: "#/components/parameters/Time"
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Regions"
        - $ref: "#/components/parameters/Box"
        - {name: doubts, in: query, description: "Adds each track's bound, witnesses, `part_of` and ellipse without its extent, and each picture's `unheard`.", schema: {enum: [all]}}
      responses:
        "200": {$ref: "#/components/responses/Frames"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tracks:
    get:
      tags: [consoles]
      operationId: searchTracks
      summary: Find tracks by id, MMSI, name or call sign
      parameters:
        - {name: q, in: query, schema: {type: string}}
        - {name: id, in: query, description: Only the track that has or had exactly this id., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 50}}
        - {name: time_ms, in: query, description: The newest second if left out., schema: {type: integer}}
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Regions"
        - $ref: "#/components/parameters/Box"
      responses:
        "200":
          description: The best matches first.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Matches"}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      tags: [operators]
      operationId: enterTrack
      summary: Enter a manual track
      description: It is reckoned on until it is removed, or merged with a track that sensors hold.
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ManualTrack"}}}}
      responses:
        "200": {description: The track with its id., content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/ManualTrack"}, {properties: {entered: {$ref: "#/components/schemas/Signature"}}}]}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/bearings:
    get:
      tags: [consoles]
      operationId: listBearings
      summary: The pictures' bearings, each line once
      parameters:
        - {name: time_ms, in: query, description: The newest second if left out., schema: {type: integer}}
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Regions"
        - $ref: "#/components/parameters/Box"
      responses:
        "200":
          description: The lines that touch the regions.
          content:
            application/json:
              schema:
                properties:
                  bearings: {type: array, items: {$ref: "#/components/schemas/BearingLine"}}
                  unsearched: {type: array, items: {type: string}, description: The regions that did not answer.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/alerts:
    get:
      tags: [consoles]
      operationId: listAlerts
      summary: The alerts that have not ended or not been acknowledged, most urgent first
      description: With `from_ms` or `to_ms`, all that were raised in that time, oldest first. The answer has an ETag.
      parameters:
        - {$ref: "#/components/parameters/From"}
        - {$ref: "#/components/parameters/To"}
        - {$ref: "#/components/parameters/At"}
        - {$ref: "#/components/parameters/Box"}
        - {$ref: "#/components/parameters/Limit"}
        - {name: kind, in: query, description: Only the alerts of this kind., schema: {$ref: "#/components/schemas/AlertKind"}}
      responses:
        "200": {description: The alerts., content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Gaps"}], properties: {alerts: {type: array, items: {$ref: "#/components/schemas/Alert"}}, total: {type: integer, description: Before the limit.}, kinds: {type: object, description: "How many of each kind are outstanding, whatever `kind` and `limit` say."}, renamed: {type: object, description: "The present id of each listed track whose id has changed. With `at_ms`, only of those that had their last change by then."}, dropped: {type: integer, description: "How many ended alerts, anywhere on the coast, have left the outstanding list unacknowledged for lack of room. `from_ms` still lists them."}}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/alerts/{id}/acknowledge:
    post:
      tags: [operators]
      operationId: acknowledgeAlert
      summary: Acknowledge an alert, for everyone
      description: The first acknowledgement stands.
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {content: {application/json: {schema: {properties: {also: {type: array, maxItems: 255, items: {type: string}, description: Further alerts that the same act acknowledges.}}}}}}
      responses:
        "200": {description: The alert., content: {application/json: {schema: {$ref: "#/components/schemas/Alert"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/zones:
    get:
      tags: [consoles]
      operationId: listZones
      summary: The zones in force
      parameters:
        - {$ref: "#/components/parameters/At"}
      responses:
        "200": {description: The zones., content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Gaps"}], properties: {zones: {type: array, items: {$ref: "#/components/schemas/Zone"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/zones/{id}:
    put:
      tags: [operators]
      operationId: putZone
      summary: Draw a zone, or change one
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Zone"}}}}
      responses:
        "200": {description: The zone., content: {application/json: {schema: {$ref: "#/components/schemas/Zone"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      tags: [operators]
      operationId: removeZone
      summary: Remove a zone
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      responses:
        "200": {description: The act., content: {application/json: {schema: {$ref: "#/components/schemas/Act"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/notes:
    get:
      tags: [consoles]
      operationId: listNotes
      summary: Every vessel's note
      parameters:
        - {$ref: "#/components/parameters/At"}
      responses:
        "200": {description: The notes., content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Gaps"}], properties: {notes: {type: array, items: {$ref: "#/components/schemas/Note"}}, parts: {description: "The notes that a merge has joined, each with its own text and signature.", type: array, items: {$ref: "#/components/schemas/Note"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tracks/{id}:
    get:
      tags: [consoles]
      operationId: identifyTrack
      summary: What became of the vessel that has, or had, an id
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/At"}
      responses:
        "200": {description: Its ids., content: {application/json: {schema: {properties: {id: {type: string}, was: {type: array, items: {type: string}}, unconfirmed: {type: boolean, description: It has crossed a gap with nothing to prove who it is.}, complete_from_ms: {type: integer, description: "History lacks the time asked for, so this is how it stood later."}, lost: {$ref: "#/components/schemas/LostVessel"}}}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      tags: [operators]
      operationId: removeTrack
      summary: Remove a manual track
      description: If it has been merged, its host loses its name and its distress.
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {$ref: "#/components/responses/Act"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tracks/{id}/class:
    put:
      tags: [operators]
      operationId: putClass
      summary: Set a vessel's identity
      description: It follows the vessel, and goes before any list. An empty one removes it.
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {required: [identity], properties: {identity: {$ref: "#/components/schemas/Class"}}}}}}
      responses:
        "200": {description: The class., content: {application/json: {schema: {$ref: "#/components/schemas/Classing"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/marks:
    get:
      tags: [consoles]
      operationId: listMarks
      summary: The classes and manual tracks that stand
      responses:
        "200": {description: "Those, and the identity of each track in the newest picture that has one.", content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Gaps"}], properties: {classes: {type: array, items: {$ref: "#/components/schemas/Classing"}}, manual: {type: array, items: {$ref: "#/components/schemas/ManualTrack"}}, identities: {additionalProperties: {$ref: "#/components/schemas/Class"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/lists:
    get:
      tags: [consoles]
      operationId: listLists
      summary: Every list
      responses:
        "200": {description: In order of id., content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Gaps"}], properties: {lists: {type: array, items: {$ref: "#/components/schemas/List"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/lists/{id}:
    get:
      tags: [consoles]
      operationId: getList
      summary: One list
      parameters:
        - {$ref: "#/components/parameters/Id"}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/List"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      tags: [operators]
      operationId: putList
      summary: Write a list, or replace one
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/List"}}}}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/List"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      tags: [operators]
      operationId: removeList
      summary: Remove a list
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {$ref: "#/components/responses/Act"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tracks/{id}/note:
    get:
      tags: [consoles]
      operationId: getNote
      summary: The note on a vessel
      description: A former id finds it too. 404 if there is none, and 503 while a sector that may show the vessel does not answer.
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/At"}
      responses:
        "200": {description: The note., content: {application/json: {schema: {$ref: "#/components/schemas/Note"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      tags: [operators]
      operationId: putNote
      summary: Write over the note on a vessel
      description: An empty text removes it.
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody: {required: true, content: {application/json: {schema: {required: [text], properties: {text: {type: string, description: "Up to 2,000 bytes."}}}}}}
      responses:
        "200": {description: The note., content: {application/json: {schema: {$ref: "#/components/schemas/Note"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tracks/merge:
    post:
      tags: [operators]
      operationId: mergeTracks
      summary: Rule that two tracks are one vessel
      description: A track's reports, if left out, are its sources in the newest picture. A lost track cannot be merged.
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {required: [tracks], properties: {tracks: {type: array, minItems: 2, maxItems: 2, items: {$ref: "#/components/schemas/Sighting"}}}}}}}
      responses:
        "200": {description: The act., content: {application/json: {schema: {$ref: "#/components/schemas/Act"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tracks/{id}/split:
    post:
      tags: [operators]
      operationId: splitTrack
      summary: Rule that some of a track's sources are another vessel
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {required: [reports], properties: {reports: {type: array, items: {$ref: "#/components/schemas/ReportId"}}}}}}}
      responses:
        "200": {description: The act., content: {application/json: {schema: {$ref: "#/components/schemas/Act"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/acts:
    get:
      tags: [consoles]
      operationId: listActs
      summary: What operators did, oldest first
      parameters:
        - {$ref: "#/components/parameters/From"}
        - {$ref: "#/components/parameters/To"}
      responses:
        "200": {description: The acts., content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Gaps"}], properties: {acts: {type: array, items: {$ref: "#/components/schemas/Act"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/acts/{id}/undo:
    post:
      tags: [operators]
      operationId: undoAct
      summary: Undo an operator's act
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {description: The undo., content: {application/json: {schema: {$ref: "#/components/schemas/Act"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/lost:
    get:
      tags: [consoles]
      operationId: searchLost
      summary: Vessels that have left the picture, newest first
      parameters:
        - {name: q, in: query, description: "An id, a former id, or part of a name or an MMSI.", schema: {type: string, maxLength: 256}}
        - {$ref: "#/components/parameters/At"}
        - {$ref: "#/components/parameters/Box"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200": {description: "The vessels: 100 unless a limit is given.", content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Gaps"}], properties: {vessels: {type: array, items: {$ref: "#/components/schemas/LostVessel"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/trail:
    get:
      tags: [consoles]
      operationId: getTrail
      summary: Where a vessel was shown, oldest first, also after it is gone
      description: A point a second, from the final or else revision 0. Points over an hour older than the newest may be thinned. A brief visit may be missing only before complete_from_ms.
      parameters:
        - {name: mmsi, in: query, description: Give this or an id., schema: {type: integer}}
        - {name: id, in: query, description: "A present or former id. The trail follows the vessel through merges and splits.", schema: {type: string}}
        - {$ref: "#/components/parameters/From"}
        - {$ref: "#/components/parameters/To"}
      responses:
        "200":
          description: The points, of which there may be none.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Gaps"}]
                properties:
                  points:
                    type: array
                    items: {properties: {time_ms: {type: integer}, seen_ms: {type: integer}, lat: {type: number}, lon: {type: number}, id: {type: string}}}
                  gaps:
                    type: array
                    description: Runs of seconds without a point, both ends included. After the first two causes, ask again.
                    items: {properties: {from_ms: {type: integer}, to_ms: {type: integer}, why: {enum: [awaiting_final, sector_unavailable, not_kept, unproven, not_shown, not_searched]}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/passages:
    get:
      tags: [consoles]
      operationId: listPassages
      summary: Who was in an area, or near a ship, by the finals
      description: Give one of `bbox`, `zone`, and `near` with `within_m`. Without `to_ms`, the search ends at the newest final.
      parameters:
        - {$ref: "#/components/parameters/From"}
        - {$ref: "#/components/parameters/To"}
        - {$ref: "#/components/parameters/Box"}
        - {name: zone, in: query, description: "A zone's id. It is taken as it is drawn now.", schema: {type: string}}
        - {name: near, in: query, description: A ship's MMSI., schema: {type: integer}}
        - {name: within_m, in: query, description: From centre to centre., schema: {type: number, maximum: 100000}}
        - {name: format, in: query, description: "`Accept: text/csv` also gives CSV.", schema: {enum: [json, csv]}}
      responses:
        "200":
          description: Each track's unbroken stays, in order of entry. The CSV has a row for each gap too.
          content:
            application/json:
              schema:
                properties:
                  passages:
                    type: array
                    items:
                      properties:
                        id: {type: string}
                        mmsi: {type: integer}
                        name: {type: string}
                        identity: {$ref: "#/components/schemas/Class"}
                        entered_ms: {type: integer, description: Its first second inside.}
                        left_ms: {type: integer, description: Its last second inside.}
                  complete: {type: boolean}
                  gaps:
                    type: array
                    description: Unless it is complete, the seconds that were not searched. Ask again for those, unless they are `not_kept`, `unproven`, or `not_shown` in an outage.
                    items: {properties: {from_ms: {type: integer}, to_ms: {type: integer}, why: {enum: [awaiting_final, sector_unavailable, not_kept, unproven, not_shown, not_searched]}}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/evidence:
    get:
      tags: [consoles]
      operationId: exportEvidence
      summary: The pictures, reports, alerts and acts of an area and up to 15 minutes
      description: "`coastpic verify --evidence` checks the file. An area outside the coast, a span before the history and an end over 3 s ahead get 400. If making it fails, the connection is cut."
      parameters:
        - {$ref: "#/components/parameters/Box"}
        - {$ref: "#/components/parameters/From"}
        - {$ref: "#/components/parameters/To"}
        - {name: sources, in: query, description: "Give the regions' whole pictures with their sources, and the reports that fed the area. It takes as long as to fuse them again.", schema: {type: boolean}}
      responses:
        "200": {description: "A zip file. Its comment says if some seconds have no picture.", content: {application/zip: {}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sectors/{sector}/watch:
    get:
      tags: [consoles]
      operationId: askSector
      summary: For nodes alone, which use it to answer for sectors that they do not hold
      parameters:
        - {name: sector, in: path, required: true, schema: {type: string}}
        - {name: question, in: query, schema: {type: string}}
      responses:
        "200": {description: Its form may change in any version., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sites:
    get:
      tags: [consoles]
      operationId: listSites
      summary: How each site is doing
      description: "With `at_ms`, only `state`, `suspect`, `hung`, `reason` and `last_heard_ms` are of that time, and the counts are 0. The state is `unknown` if history cannot tell."
      parameters:
        - {$ref: "#/components/parameters/At"}
      responses:
        "200":
          description: The sites.
          content:
            application/json:
              schema:
                type: object
                properties:
                  sites: {type: array, items: {$ref: "#/components/schemas/SiteState"}}
                  groups:
                    description: Sites that appear to share inputs. That two are not grouped never shows them to be independent.
                    type: array
                    items: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sites/{id}:
    put:
      tags: [administration]
      operationId: putSite
      summary: Add a site, or change one, while the cluster runs
      description: Answers once a majority has logged it. No track is renamed, and no region moves.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Site"}
      responses:
        "200":
          description: The site.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Site"
                  - properties:
                      sector: {type: string, description: Its home.}
                      effect_ms: {type: integer, description: The first second whose pictures take account of the change.}
                      token: {type: string, description: "For a site that has never had a credential. It is shown only this once."}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      tags: [administration]
      operationId: removeSite
      summary: Remove a site
      description: Its reports are invalid from now on, and it leaves the picture at the next second. To put it again brings it back.
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {$ref: "#/components/responses/Act"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sites/{id}/quarantine:
    post:
      tags: [administration]
      operationId: quarantineSite
      summary: Refuse a site's reports, and take it out of the picture
      description: It takes effect at the next second. A repeat of an accepted report is still a duplicate.
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {$ref: "#/components/responses/Act"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sites/{id}/release:
    post:
      tags: [administration]
      operationId: releaseSite
      summary: End a site's quarantine
      description: Reports with times within the quarantine stay invalid.
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {$ref: "#/components/responses/Act"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sites/{id}/limits:
    put:
      tags: [administration]
      operationId: putSiteLimits
      summary: Set one site's limits
      description: They replace its earlier ones, for reports with times from about 3 s ahead.
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Limits"}
      responses:
        "200": {$ref: "#/components/responses/Act"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/limits:
    put:
      tags: [administration]
      operationId: putLimits
      summary: Set the limits of every site
      description: A limit that a site has of its own goes first.
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Limits"}
      responses:
        "200": {$ref: "#/components/responses/Act"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sectors/{sector}/skip:
    post:
      tags: [administration]
      operationId: skip
      summary: Start a sector's fusion again, past a step that has panicked
      description: The vessels keep their ids, and no report, note or alert is lost. The seconds that had no picture get none.
      parameters:
        - {name: sector, in: path, required: true, schema: {type: string}}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {$ref: "#/components/responses/Act"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/coast:
    get:
      tags: [consoles]
      operationId: getCoast
      summary: The coast file, with the sites that there are now
      parameters:
        - name: sites
          in: query
          description: For administrators. It needs the directory, and leaves out each site whose last saved change is not in force, or that has never had a credential.
          schema: {enum: [settled]}
      responses:
        "200":
          description: The coast.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {type: string}
                  bounds: {$ref: "#/components/schemas/Bounds"}
                  sites: {type: array, items: {$ref: "#/components/schemas/Site"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/land:
    get:
      tags: [consoles]
      operationId: getLand
      summary: The land, for drawing
      responses:
        "200":
          description: An empty FeatureCollection if none is configured.
          content:
            application/geo+json: {}
        default: {$ref: "#/components/responses/Problem"}

  /v1/chart:
    get:
      tags: [consoles]
      operationId: getChart
      summary: The authority's chart, as a PMTiles file
      parameters:
        - {name: Range, in: header, schema: {type: string}}
      responses:
        "206":
          description: The bytes asked for. The `ETag` changes with the file.
          content:
            application/vnd.pmtiles: {}
        default: {$ref: "#/components/responses/Problem"}

  /v1/history:
    get:
      tags: [consoles]
      operationId: getHistory
      summary: The range of seconds whose pictures can be fetched
      responses:
        "200":
          description: Seconds in which the cluster was down have a final, but no revision 0.
          content:
            application/json:
              schema:
                type: object
                properties:
                  from_ms: {type: integer}
                  to_ms: {type: integer}
                  expired_ms: {type: integer, description: Earlier history has been let go.}
                  unproven: {$ref: "#/components/schemas/UnprovenTimes"}
                  sectors:
                    type: array
                    items:
                      type: object
                      properties:
                        sector: {type: string}
                        stretches: {type: integer}
                        copies: {type: integer, description: The replicas that have all of them.}
                        recent_copies: {type: integer, description: Those that have all from recent_from_ms on.}
                        recent_from_ms: {type: integer}
                        reports_from_ms: {type: integer, description: "Earlier reports have expired, and only the stored tracks are left."}
                        tracks_from_ms: {type: integer, description: "Earlier stored tracks have expired, and only the reports are left."}
                        gaps:
                          type: array
                          description: Times whose records no node has. With `pictures_only` the records are kept, and some pictures that were made then are not.
                          items: {type: object, properties: {from_ms: {type: integer}, to_ms: {type: integer}, pictures_only: {type: boolean}}}
                        unverified:
                          type: array
                          description: Times whose pictures no two replicas have computed alike.
                          items:
                            type: object
                            properties:
                              from_ms: {type: integer}
                              to_ms: {type: integer}
                              computed_by: {type: string}
                              disputed_by: {type: string, description: A replica that has computed other pictures.}
                              outvoted: {type: boolean, description: So has another.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes:
    get:
      tags: [consoles]
      operationId: listNodes
      summary: The nodes to fail over to
      parameters:
        - {name: keys, in: query, schema: {type: string, enum: [all]}, description: Also list the keys that may have signed evidence.}
      responses:
        "200":
          description: Every configured node, up or down.
          content:
            application/json:
              schema:
                type: object
                properties:
                  nodes: {type: array, items: {$ref: "#/components/schemas/Address"}}
                  down: {type: array, items: {type: string}, description: The names of those that this node cannot hear.}
                  now_ms: {type: integer, description: "The cluster's clock, or the machines' if they have leapt ahead of it. Tell a picture's age by this."}
                  stalled:
                    type: array
                    description: The sectors whose picture is not advancing on any node that this one can hear. Those in down may know better.
                    items: {type: object, properties: {sector: {type: string}, reason: {type: string}}}
                  keys:
                    type: array
                    description: Every key that a node has had, by the SHA-256 of its public part in DER.
                    items: {type: object, properties: {node: {type: string}, sha256: {type: string}, revoked: {type: boolean}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      tags: [consoles]
      operationId: getStatus
      summary: The cluster as this node sees it
      responses:
        "200":
          description: Nodes, sectors, leaders and lag.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sign-in:
    get:
      tags: [people]
      operationId: beginSignIn
      summary: Where to send a browser, to sign in at the authority's OpenID Connect provider
      description: Add `redirect_uri`, `state`, and a PKCE challenge (S256), both as `code_challenge` and as `nonce`.
      security: []
      responses:
        "200":
          description: The provider's address, with the client's id and the scopes.
          content:
            application/json: {schema: {type: object, properties: {url: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      tags: [people]
      operationId: finishSignIn
      summary: Exchange the provider's code for a token that every node honours
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties: {code: {type: string}, code_verifier: {type: string}, redirect_uri: {type: string}}
      responses:
        "201":
          description: The credential, with its `token`.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Credential"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      tags: [people]
      operationId: signOut
      summary: Revoke the caller's own sign-in
      responses:
        "200": {description: The revoked credential.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/me:
    get:
      tags: [consoles]
      operationId: me
      summary: The caller's own credential, with its role and name
      responses:
        "200":
          description: The credential.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Credential"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/credentials:
    get:
      tags: [administration]
      operationId: listCredentials
      summary: Every credential, the revoked too
      responses:
        "200":
          description: The credentials, without their tokens.
          content:
            application/json:
              schema: {type: object, properties: {credentials: {type: array, items: {$ref: "#/components/schemas/Credential"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      tags: [administration]
      operationId: issueCredential
      summary: Issue a credential
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Credential"}}
      responses:
        "201":
          description: The credential, with its token, which cannot be shown again.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Credential"
                  - properties: {token: {type: string}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/credentials/{id}:
    delete:
      tags: [administration]
      operationId: revokeCredential
      summary: Revoke a credential on every node, and end its streams
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The revocation is durable, and most nodes of every sector have it. After a 503 it may be in force at some, so repeat it.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Credential"}}
        "409": {$ref: "#/components/responses/Problem", description: "It is the last administrator's, or a node's newest certificate."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/logbook:
    get:
      tags: [administration]
      operationId: readLogbook
      summary: Who signed in, was refused, exported, or changed anything
      parameters:
        - {name: from_ms, in: query, schema: {type: integer}}
        - {name: to_ms, in: query, schema: {type: integer}}
        - {name: who, in: query, description: "A holder's name, or a credential's id.", schema: {type: string}}
        - {name: kind, in: query, schema: {enum: [sign-in, refusal, export, change]}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: The newest entries that are selected, oldest first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/LogbookEntry"}}
                  older: {type: integer, description: How many more are selected. Ask for them with `to_ms`.}
                  kept_from_ms: {type: integer, description: Earlier entries may have been let go.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sectors/{sector}/divide:
    post:
      tags: [administration]
      operationId: divide
      summary: Divide a running sector in two, at the next half minute
      parameters:
        - {name: sector, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: A majority has logged it. If the sector's finals wait for mail at that time, it divides at a later half minute.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Division"}}
        "409": {$ref: "#/components/responses/Problem", description: "An upgrade is under way, history has no room, or every seam runs through a crowd. Nothing has changed."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/found:
    post:
      tags: [administration]
      operationId: found
      summary: Let this node found a new cluster, if it is empty and hears of none
      responses:
        "200": {description: Whether the node is a part of a cluster yet., content: {application/json: {schema: {properties: {founded: {type: boolean}}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/rebalance:
    post:
      tags: [administration]
      operationId: rebalance
      summary: Move sectors between the nodes until their loads are even
      responses:
        "200": {$ref: "#/components/responses/Moves"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/move:
    post:
      tags: [administration]
      operationId: move
      summary: Move one replica of a sector from one node to another
      parameters:
        - {name: sector, in: query, required: true, schema: {type: string}}
        - {name: from, in: query, required: true, schema: {type: string}}
        - {name: to, in: query, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Moves"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{node}/drain:
    post:
      tags: [administration]
      operationId: drain
      summary: Move every sector off another node, running or dead, and remove it from the cluster
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}}
        - {name: unheard, in: query, description: "Revoke the name's certificates, though no such node has ever joined.", schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Moves"}
        default: {$ref: "#/components/responses/Problem"}

  /debug/pprof/{profile}:
    get:
      tags: [administration]
      operationId: profile
      summary: One of Go's profiles of this node
      parameters:
        - {name: profile, in: path, required: true, schema: {enum: [profile, trace, heap, allocs, goroutine]}}
        - {name: seconds, in: query, schema: {type: integer}}
      responses:
        "200": {description: "For `go tool pprof` or `go tool trace`."}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      tags: [monitoring]
      operationId: health
      summary: Whether the process is alive
      security: []
      responses:
        "200": {description: It is.}

  /readyz:
    get:
      tags: [monitoring]
      operationId: readiness
      summary: Whether the node is caught up and answering, its pictures advance, and its history is whole
      security: []
      parameters:
        - {name: for, in: query, description: "`reports` leaves the pictures and the history out. Use it for a load balancer.", schema: {enum: [reports]}}
      responses:
        "200": {description: It is.}
        "503": {description: It is not. The text says why.}

  /metrics:
    get:
      tags: [monitoring]
      operationId: metrics
      summary: Prometheus metrics
      description: Needs a console's token, except on a node that serves plain HTTP on loopback.
      responses:
        "200":
          description: The metrics.
          content:
            text/plain: {}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    Id: {name: id, in: path, required: true, schema: {type: string}}
    From: {name: from_ms, in: query, schema: {type: integer}}
    To: {name: to_ms, in: query, schema: {type: integer}}
    At: {name: at_ms, in: query, description: As things stood then., schema: {type: integer}}
    Limit: {name: limit, in: query, schema: {type: integer}}
    IfMatch: {name: If-Match, in: header, description: "The versions that the write may replace, or else it gets 412. A version is the `act` that the note or zone was served with, `none` for no note or zone, or `coast` for a zone as in the coast file.", schema: {type: string}}
    IdempotencyKey: {name: Idempotency-Key, in: header, description: "The same request with the same key is a repeat, and gets the first answer. Any other request with that key gets 409. It has at most 256 bytes of UTF-8, holds no token, and is not `none`, `coast` or `*`.", schema: {type: string}}
    Region: {name: region, in: path, required: true, schema: {type: string}, example: r07}
    Time: {name: time, in: path, required: true, description: "A whole second in milliseconds, or `latest`.", schema: {type: string}}
    Revision: {name: revision, in: query, description: The newest if left out., schema: {type: integer, minimum: 0}}
    Revisions: {name: revisions, in: query, description: Adds the other revisions., schema: {enum: [all]}}
    Regions: {name: regions, in: query, description: Only these regions., schema: {type: string}, example: "r01,r02"}
    Box: {name: bbox, in: query, description: "West, south, east, north. West > east crosses the antimeridian.", schema: {type: string}, example: "-1.7,50.5,-0.8,51"}

  responses:
    Act:
      description: The act, once a majority has logged it.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Act"}
    Problem:
      description: "401: no valid token. 403: the token's role does not allow it. 409: it conflicts with how things stand. 429: too many requests with this token. 503: try again."
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string, description: "What was wrong, and what to do."}}}
    Moves:
      description: A line for each step, as it happens. The last has `done` or `error`. No move begins once the client has gone.
      content:
        application/jsonl:
          schema: {type: object, properties: {message: {type: string}, error: {type: string}, done: {type: boolean}}}
    Acknowledgement:
      description: What became of each report.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Acknowledgement"}}
        application/x-protobuf: {}
    Frames:
      description: One frame for each region and second. The Go package api/compact defines them.
      content:
        application/vnd.coastpic.compact: {}

  schemas:
    State:
      type: object
      required: [lat, lon, ve, vn, cov]
      properties:
        lat: {type: number}
        lon: {type: number}
        ve: {type: number, description: "East speed, m/s."}
        vn: {type: number, description: "North speed, m/s."}
        cov:
          description: The upper triangle, row by row, of the covariance of (east m, north m, ve, vn), in the plane at this position.
          type: array
          items: {type: number}
          minItems: 10
          maxItems: 10
    Particulars:
      description: What a vessel broadcasts about itself. Nobody has checked it. A size below 0 or over 1,022 m is dropped.
      type: object
      properties:
        name: {type: string, maxLength: 256}
        call_sign: {type: string, maxLength: 256}
        ship_type: {type: integer, description: The AIS code.}
        length_m: {type: number, description: 'Rounded to a whole metre. 127 without to_bow_m or to_stern_m means "this or more", as in ASTERIX.'}
        beam_m: {type: number, description: Rounded to a whole metre.}
        to_bow_m: {type: number, description: "From the antenna, like the next three."}
        to_stern_m: {type: number}
        to_port_m: {type: number}
        to_starboard_m: {type: number}
        imo: {type: integer}
        destination: {type: string, maxLength: 256}
        draught_m: {type: number}
    Report:
      description: It is identified by its scan's site and time, and its label. An optional field may be null.
      allOf:
        - $ref: "#/components/schemas/State"
        - required: [label, existence]
          properties:
            label: {type: string, description: The site's own name for the track.}
            existence: {type: number, minimum: 0, maximum: 1}
            mmsi: {type: integer, description: A number that cannot be an MMSI is dropped.}
            heading_deg: {type: number, description: "True. 360 is read as 0, and a value outside 0 to 360 is dropped."}
            status: {type: integer, description: "The AIS navigational status. A value outside 0 to 15 is dropped."}
            seen_ms: {type: integer, description: "When the sensor last measured the vessel. Dropped if after `time_ms`, or over a day before it."}
            fix_ms: {type: integer, description: "Only for a vessel's own broadcast that came late, with its `mmsi`: the state is of this time, up to a day before `time_ms`, which is when the site got it."}
            particulars: {$ref: "#/components/schemas/Particulars"}
    Scan:
      type: object
      required: [site, time_ms, tracks]
      properties:
        site: {type: string}
        time_ms: {type: integer}
        tracks: {type: array, items: {$ref: "#/components/schemas/Report"}}
        calls: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Call"}}
        origin: {$ref: "#/components/schemas/Origin"}
        bearings: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Bearing"}}
        thinned: {type: boolean, description: "The site sends each vessel less often, to fit its link. It is not logged."}
        untimed: {type: boolean, description: "The sensor states no times, so its positions may be older than they seem. It is not logged."}
    Bearing:
      description: A true bearing from the site, or from the scan's origin. It is identified, counted and refused as a report is.
      type: object
      required: [label, bearing_deg, sigma_deg]
      properties:
        label: {type: string}
        bearing_deg: {type: number, minimum: 0, maximum: 360}
        sigma_deg: {type: number, minimum: 0.001, maximum: 15}
    Origin:
      description: >-
        Where a sensor that moves was. Its errors are added to the covariance of each report of a radar or a camera, before that is logged.
        One that cannot be true makes those reports invalid. A call with no position lies here.
      type: object
      required: [lat, lon]
      properties:
        lat: {type: number}
        lon: {type: number}
        sigma_m: {type: number, default: 15, minimum: 0, maximum: 10000}
        heading_sigma_deg: {type: number, default: 0.5, minimum: 0, maximum: 20}
    Call:
      description: A call for help, of any age. A field that cannot be true is dropped, and the call stands.
      type: object
      properties:
        kind: {enum: [beacon, dsc, text, cancel, safety, aground, not_under_command], description: The last two are for a status that came with no position.}
        mmsi: {type: integer}
        heard_ms: {type: integer, description: The scan's time by default.}
        lat: {type: number}
        lon: {type: number}
        position_age_ms: {type: integer, description: How old the position was when the call was heard.}
        text: {type: string, description: Cut to 256 bytes.}
    Verdict:
      description: |
        - `accepted`: durable on a majority of its sector's replicas, and it counts.
        - `duplicate`: accepted before. It is saved, and does not count again.
        - `conflict`: its identity was accepted with other values, which stand.
        - `late`: logged more than 10 s after its time. It is kept, and never merged.
        - `invalid`: malformed, with a text of over 256 bytes, outside the coast, more than 2 s in the future, over its site's limits, or from a quarantined or removed site.
        - `retry`: the outcome is unknown. Send it again.
      enum: [accepted, duplicate, conflict, late, invalid, retry]
    Counts:
      description: The number of reports with each verdict.
      type: object
      propertyNames: {$ref: "#/components/schemas/Verdict"}
      additionalProperties: {type: integer}
    Acknowledgement:
      type: object
      properties:
        counts: {$ref: "#/components/schemas/Counts"}
        refused:
          description: Every report that is neither accepted nor a duplicate.
          type: array
          items:
            type: object
            properties:
              label: {type: string}
              verdict: {$ref: "#/components/schemas/Verdict"}
              reason: {type: string}
        error: {type: string, description: Why the scan as a whole was not taken.}
        clock_doubt_ms: {type: integer, description: "How far the log's clock may be behind, while a leap of the nodes' clocks is held."}
        vocabulary: {type: integer, description: "From 1, every sector understands labels that begin via-ais:, and calls of the kind safety. From 2, those of the kinds aground and not_under_command too. From 3, it understands fix_ms."}
        calls_refused: {type: string, description: "Why the scan's calls for help raise no alert, if they do not."}
    LoggedReport:
      allOf:
        - $ref: "#/components/schemas/Report"
        - properties:
            site: {type: string}
            time_ms: {type: integer}
            logged_ms: {type: integer}
            verdict: {$ref: "#/components/schemas/Verdict"}
    Source:
      type: object
      properties:
        site: {type: string}
        label: {type: string}
        time_ms: {type: integer}
        weight: {type: number, description: A track's weights sum to 1.}
        inflation: {type: number, minimum: 1, description: "The factor on its covariance, if it was corrected."}
        shift_m: {type: array, items: {type: number}, minItems: 2, maxItems: 2, description: "East and north, if it was corrected."}
    Flags:
      type: array
      items: {enum: [dark, coasting, ambiguous, disputed, mmsi_conflict, distress, unconfirmed, unchecked, reacquired, border, manual, remote]}
    Track:
      allOf:
        - $ref: "#/components/schemas/State"
        - properties:
            id: {type: string, description: "It stays with the vessel over time, revisions and regions."}
            existence: {type: number}
            mmsi: {type: integer}
            heading_deg: {type: number, description: "True."}
            status: {type: integer, description: The AIS navigational status.}
            seen_ms: {type: integer, description: "When any sensor provably last measured the vessel. It can be older than the truth, if echoes are rare or doubted."}
            particulars: {$ref: "#/components/schemas/Particulars"}
            flags: {$ref: "#/components/schemas/Flags"}
            was: {type: array, items: {type: string}, description: "Former ids, after a merge or split."}
            extent: {type: array, minItems: 3, maxItems: 3, items: {type: number}, description: "`[ee, en, nn]`: the part of `cov` that allows only for a hull of unknown size. `cov` less `extent` covers some part of the vessel."}
            witnesses: {type: integer, description: How many sources bear it out that are not known or suspected to share an input.}
            bound_m: {type: number, description: "A radius that holds the vessel even if any one site is wrong, within the coast file's tolerances. Like `witnesses`, it is absent from history that was stored without it."}
            part_of: {type: string, description: The id of a ship that this track may be only a piece of.}
            maybe_was: {type: array, items: {type: string}, description: Ids that it may have had before a gap.}
            identity: {$ref: "#/components/schemas/Class"}
            sources: {type: array, items: {$ref: "#/components/schemas/Source"}}
    Version:
      type: object
      properties:
        region: {type: string}
        time_ms: {type: integer}
        version: {type: integer, description: "Rises within a region, with gaps."}
        revision: {type: integer, description: "Rises within a time, from 0, with gaps."}
        final: {type: boolean}
    Picture:
      allOf:
        - $ref: "#/components/schemas/Version"
        - properties:
            stored: {type: boolean, description: "It is from history's stored tracks, as when older rules made it. Its tracks are rounded and lack their sources, so its digest is not the one first served."}
            unheard: {type: array, items: {type: string}, description: The neighbouring sectors whose mail it lacks.}
            missed_ms: {type: integer, format: int64, description: "In a final, the newest second for which mail was missed that the sector's state may rest on, however long ago."}
            bearings: {type: array, items: {$ref: "#/components/schemas/BearingLine"}, description: "The lines that touch the region. A stored picture has none, and nor has one for a token with a scope."}
            digest: {type: string, description: "SHA-256, in hex, of the binary form with the digest empty."}
            tracks: {type: array, items: {$ref: "#/components/schemas/Track"}}
    Candidates:
      properties:
        tracks: {type: array, items: {type: string}, description: "The ids of the sector's tracks that were within three sigmas when the bearing was taken."}
        track: {type: string, description: "The only one, if no other was within four."}
    BearingLine:
      description: A site's newest bearing of one label, for a minute. It makes no vessel.
      allOf:
        - $ref: "#/components/schemas/Bearing"
        - $ref: "#/components/schemas/Candidates"
        - properties:
            site: {type: string}
            time_ms: {type: integer}
            lat: {type: number, description: Where it begins.}
            lon: {type: number}
            range_m: {type: number, description: How far it runs.}
            crossings:
              type: array
              items:
                description: Where the caller was, if this line and another site's are of one caller.
                allOf:
                  - $ref: "#/components/schemas/Candidates"
                  - properties:
                      site: {type: string, description: Of the other line.}
                      label: {type: string}
                      lat: {type: number}
                      lon: {type: number}
                      cov: {type: array, items: {type: number}, minItems: 3, maxItems: 3, description: "[ee, en, nn]"}
    Gaps:
      type: object
      properties:
        missing_sectors: {type: array, items: {type: string}, description: "Sectors that did not answer, so that the list lacks theirs."}
        complete_from_ms: {type: integer, description: The list may lack what is older than this.}
        unproven: {type: array, items: {properties: {from_ms: {type: integer}, to_ms: {type: integer}, why: {enum: [unproven]}}}, description: "The times of a range of which something that was confirmed may have been lost, as after a restore."}
        as_raised: {type: boolean, description: "With complete_from_ms: no alert is lacking, but those that were open are as they were raised, without the latest of that time. They may then lie outside the bbox."}
    Signature:
      type: object
      properties:
        by: {type: string}
        time_ms: {type: integer}
        act: {type: string, description: The id by which it can be undone.}
        subject: {type: string, description: As in an act.}
        via: {type: string, description: "The id under which an alert was acknowledged, if that is of another that is folded with it."}
    AlertKind: {enum: [distress, collision, zone, ais_off, spoof, rendezvous, anchor, lost, blind, listed]}
    Alert:
      type: object
      required: [id, kind, tracks, lat, lon, raised_ms, rank, reason]
      properties:
        id: {type: string}
        kind: {$ref: "#/components/schemas/AlertKind"}
        tracks: {type: array, items: {type: string}, description: "Their ids when it was raised. Blind water has none, nor has a call for help that no track shows."}
        lat: {type: number}
        lon: {type: number}
        raised_ms: {type: integer}
        acknowledged: {$ref: "#/components/schemas/Signature"}
        ended_ms: {type: integer}
        zone: {type: string}
        rule: {enum: [speed, stay, line], description: "The zone's rule that was broken. An entry has none."}
        rank: {enum: [1, 2, 3], description: "Emergency, warning, caution."}
        reason: {type: string}
        sites: {type: array, items: {type: string}, description: Those whose silence left water unseen.}
        witness: {type: string, description: "The site on whose word alone it was raised, if there is one."}
        caller:
          type: object
          description: The call for help that raised it.
          properties: {kind: {enum: [beacon, dsc, text, cancel, aground, not_under_command, manual]}, mmsi: {type: integer}, text: {type: string}}
        calls: {$ref: "#/components/schemas/HeardCalls"}
        statuses: {$ref: "#/components/schemas/CallingStatuses"}
        after_ms: {type: integer, description: "When a cancellation of that caller came, or an earlier call lapsed. No alert from before then is of the same call."}
        located: {type: boolean, default: true, description: "False if a call gave no position, so that the alert lies at the site that heard it."}
        distant: {type: boolean, description: "Its calls gave no position, and its track lay beyond the usual reach of the sites that heard them."}
        folded: {type: array, items: {type: string}, description: The ids under which other sectors raised the same call. Each that tells as much acknowledges it too.}
        holds: {$ref: "#/components/schemas/HeldCalls"}
        folded_into: {type: string, description: "The alert that took this call over at ended_ms, though the call still stood."}
        latest:
          type: object
          description: "How it stands now, or stood when it ended. It is left out while nothing has changed. With at_ms it is of that time, and an open alert may lack it unless it is of a call for help."
          required: [lat, lon, located, reason]
          properties: {tracks: {type: array, items: {type: string}}, lat: {type: number}, lon: {type: number}, located: {type: boolean}, distant: {type: boolean}, holds: {$ref: "#/components/schemas/HeldCalls"}, seen_ms: {type: integer, description: "Of a caller whose track has gone: the time of this position."}, reason: {type: string}, calls: {$ref: "#/components/schemas/HeardCalls"}, statuses: {$ref: "#/components/schemas/CallingStatuses"}}
    HeldCalls:
      type: object
      description: The alert stands for calls of its witness that there is no room to list. Ask for the alerts of this range to read them.
      required: [from_ms, to_ms]
      properties: {from_ms: {type: integer}, to_ms: {type: integer}}
    CallingStatuses:
      type: array
      description: The kinds of call that one caller makes by its navigational status, or has made within a minute. One that is probably set wrong is left out.
      items: {enum: [beacon, aground, not_under_command]}
    HeardCalls:
      type: array
      description: All of scans' calls from one caller that stand, gravest first. Each is as last repeated, with the position that it stated.
      items:
        type: object
        required: [kind, site, heard_ms]
        properties: {kind: {enum: [beacon, dsc, text, cancel, aground, not_under_command]}, text: {type: string}, site: {type: string}, heard_ms: {type: integer}, lat: {type: number}, lon: {type: number}, position_age_ms: {type: integer}}
    Zone:
      type: object
      required: [polygon]
      properties:
        id: {type: string}
        name: {type: string}
        polygon: {type: array, minItems: 3, description: "Corners, as [lon, lat].", items: {type: array, minItems: 2, maxItems: 2, items: {type: number}}}
        entry: {enum: [any, dark, none], default: any, description: Which vessels raise an alert by being inside.}
        exempt_mmsi: {type: array, items: {type: integer}}
        most_knots: {type: number, description: The speed limit inside.}
        longest_stay_s: {type: integer}
        line: {type: array, minItems: 2, description: "To cross it raises an alert. Points, as [lon, lat].", items: {type: array, minItems: 2, maxItems: 2, items: {type: number}}}
        mute: {type: array, items: {$ref: "#/components/schemas/AlertKind"}}
        collision_m: {type: number, description: The gap between hulls that is too close.}
        collision_s: {type: number, description: How far ahead to look.}
        drawn: {$ref: "#/components/schemas/Signature"}
    Class: {enum: [own, friend, neutral, suspect, unknown, ""]}
    Classing:
      allOf: [{$ref: "#/components/schemas/Signature"}]
      properties:
        track: {type: string, description: "The vessel's id now, or its last."}
        identity: {$ref: "#/components/schemas/Class"}
    List:
      required: [mmsi]
      properties:
        id: {type: string}
        mmsi: {type: array, maxItems: 20000, items: {type: integer}}
        identity: {$ref: "#/components/schemas/Class"}
        alert: {type: boolean, description: A member that is shown raises a `listed` alert.}
        written: {$ref: "#/components/schemas/Signature"}
    ManualTrack:
      required: [lat, lon, sigma_m]
      properties:
        id: {type: string, readOnly: true}
        time_ms: {type: integer, description: "Of the position, within the last day. Now, if left out."}
        lat: {type: number}
        lon: {type: number}
        sigma_m: {type: number, description: "From 1 to 100,000."}
        ve: {type: number}
        vn: {type: number}
        sigma_mps: {type: number, description: "By default 1, or a quarter of the speed if that is more."}
        name: {type: string}
        distress: {type: boolean}
    Note:
      allOf: [{$ref: "#/components/schemas/Signature"}]
      properties:
        track: {type: string, description: The vessel's id now.}
        text: {type: string}
        unconfirmed: {type: boolean, description: It may be on another vessel than it was meant for. Write it again to confirm it.}
        complete_from_ms: {type: integer, description: "In a replay of one note, if that second cannot be recomputed. Only a note on that very id is then given."}
        joined: {type: array, items: {type: string}, description: "The acts of the older notes whose texts it holds, since their tracks merged. `act` then ends in a mark of those, and serves whole for `If-Match` and for an undo."}
    ReportId:
      type: object
      properties: {site: {type: string}, label: {type: string}, time_ms: {type: integer}}
    Sighting:
      type: object
      properties:
        id: {type: string}
        reports: {type: array, items: {$ref: "#/components/schemas/ReportId"}}
        mmsi: {type: integer}
        seen_ms: {type: integer}
        lat: {type: number}
        lon: {type: number}
        fixes:
          type: array
          readOnly: true
          description: For a merge or a split, where the label of each report then was. The node fills it in.
          items: {type: object, properties: {time_ms: {type: integer}, state: {type: object}, mmsi: {type: integer}}}
    Act:
      type: object
      properties:
        id: {type: string}
        kind: {enum: [put_zone, remove_zone, acknowledge, note, merge, split, undo, class, put_list, remove_list, put_track, merge_track, remove_track, put_site, remove_site, quarantine, release, limits, divide, skip, rules]}
        by: {type: string}
        effect_ms: {type: integer, description: "The first second whose pictures see it. Sectors can differ: for a merge, a split or its undo, this is the sector where it was made."}
        zone: {$ref: "#/components/schemas/Zone"}
        alert: {type: string}
        text: {type: string}
        tracks: {type: array, items: {$ref: "#/components/schemas/Sighting"}}
        undoes: {type: string}
        identity: {$ref: "#/components/schemas/Class"}
        list: {$ref: "#/components/schemas/List"}
        manual: {$ref: "#/components/schemas/ManualTrack"}
        folded: {type: array, items: {type: string}, description: The other alerts of an acknowledged call.}
        replaces: {type: array, items: {type: string}, description: "The notes that a note was written over. For a merge or a split, the unused ones that it ended to make room."}
        order: {type: integer, description: "Its place among the whole coast's acts. Of two that change one thing, the higher stands."}
        also: {type: array, items: {type: string}, description: Further alerts that it acknowledges and their copies in other sectors.}
        subject: {type: string, description: "The provider's lasting id of a person who signed in, since two may have one name."}
        request: {type: string, description: A digest of the request and its caller.}
        credential: {type: string, description: "A digest of that caller's credential, or of the person who signed in."}
        entry: {type: object, description: "Only in the export of mail: its place in the directory, from which every sector copies it."}
        set_aside: {type: string, description: "Why it has no effect: it made a step panic, and that was skipped."}
        site: {$ref: "#/components/schemas/Site"}
        site_id: {type: string}
        sector: {type: string, description: The one that divides.}
        heir: {type: string, description: "The new sector's id, unless it is the usual one."}
        limits: {$ref: "#/components/schemas/Limits"}
    LostVessel:
      allOf: [{$ref: "#/components/schemas/State"}]
      properties:
        id: {type: string}
        was: {type: array, items: {type: string}}
        seen_ms: {type: integer, description: When a sensor last measured it. Its state is of about then.}
        lost_ms: {type: integer, description: The first second whose picture lacked it.}
        mmsi: {type: integer}
        particulars: {$ref: "#/components/schemas/Particulars"}
        dark: {type: boolean}
        returned_as: {type: string, description: "A track that is taken for it, by its motion alone."}
    Explanation:
      allOf:
        - $ref: "#/components/schemas/Version"
        - properties:
            track: {$ref: "#/components/schemas/Track"}
            inputs:
              type: array
              items:
                allOf:
                  - $ref: "#/components/schemas/Source"
                  - properties:
                      reported: {$ref: "#/components/schemas/State"}
                      predicted: {$ref: "#/components/schemas/State"}
                      seen_ms: {type: integer}
                      mmsi: {type: integer}
            naive: {$ref: "#/components/schemas/State", description: What the inputs would claim if they were independent. It is not to be trusted.}
            revisions:
              type: array
              items:
                allOf:
                  - $ref: "#/components/schemas/State"
                  - properties: {revision: {type: integer}, final: {type: boolean}, extent: {type: array, items: {type: number}}, sources: {type: integer}}
    Matches:
      type: object
      properties:
        tracks:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              region: {type: string}
              lat: {type: number}
              lon: {type: number}
              mmsi: {type: integer}
              flags: {$ref: "#/components/schemas/Flags"}
              particulars: {$ref: "#/components/schemas/Particulars"}
        more: {type: boolean, description: Some were left out for the limit.}
        unsearched: {type: array, items: {type: string}, description: Regions that could not be reached.}
    Bounds:
      type: object
      properties: {west: {type: number}, south: {type: number}, east: {type: number}, north: {type: number}}
    Division:
      type: object
      properties:
        from: {type: string, description: The sector that divides. It keeps the west or the south.}
        to: {type: string, description: "The new sector. Its id is never that of a sector whose division was taken back."}
        at_ms: {type: integer}
    Region:
      type: object
      properties:
        id: {type: string}
        sector: {type: string, description: The sector whose picture it is cut from. The replicas and the leader are the sector's.}
        bounds: {$ref: "#/components/schemas/Bounds"}
        replicas: {type: array, items: {type: string}}
        leader: {type: string, description: Empty during an election.}
    Site:
      type: object
      properties:
        id: {type: string}
        kind: {enum: [radar, camera, ais, df, remote], description: A df site sends only bearings. A remote site needs no place or range.}
        lat: {type: number}
        lon: {type: number}
        range_m: {type: number}
        min_sigma_m: {type: number}
        independent: {type: boolean, description: "It has a sensor of its own, and passes on no other site's tracks."}
        moving: {type: boolean, description: "A boat or an aircraft carries it, and `lat` and `lon` are its base. Its silence is no evidence."}
        tolerance: {description: How far out of line it may be., properties: {bearing_deg: {type: number}, range_m: {type: number}, position_m: {type: number}, clock_s: {type: number}}}
    Limits:
      description: >-
        What is accepted from one site for one second of its reports' own time. The rest is invalid.
        In a request, a limit that is zero or left out is that of every site, or else the default.
      type: object
      properties:
        reports: {type: integer, default: 24000}
        crowd: {type: integer, default: 256, description: "Reports in one place: a square of about 50 m, or of at least twice their sigma."}
        text_bytes: {type: integer, default: 4194304, description: Of labels and particulars.}
        vessels: {type: integer, default: 50000, maximum: 300000, description: Different MMSIs from a receiver in six minutes.}
    SiteState:
      description: The counts are those of the nodes that are running, since each started.
      allOf:
        - $ref: "#/components/schemas/Site"
        - properties:
            state: {enum: [ok, silent, suspect, quarantined, unknown]}
            limits: {$ref: "#/components/schemas/Limits"}
            reason: {type: string}
            last_heard_ms: {type: integer, description: "When its last scan that counted came: one with an accepted report, or one that was sent empty and came in time."}
            delay_ms: {type: integer, description: How old its scans are when they first arrive.}
            counts: {$ref: "#/components/schemas/Counts"}
            unusable_scans: {type: integer}
            origin: {$ref: "#/components/schemas/Origin", description: As its newest scan says.}
            last_bearing_ms: {type: integer, description: When it last sent a bearing.}
            thinned: {type: boolean, description: As its newest scan says.}
            untimed: {type: boolean, description: As its newest scan says.}
            last_refusal: {type: string}
            last_refusal_ms: {type: integer}
            suspect: {type: boolean}
            hung: {type: boolean, description: "Its scans come, but bring no news. Its waters are as unwatched as a silent site's."}
            evidence: {type: number, description: How many comparisons with other sites the figures below rest on.}
            inflation: {type: number}
            bearing_offset_deg: {type: number}
            range_offset_m: {type: number}
            clock_offset_ms: {type: number}
            shares_with: {type: array, items: {type: string}}
    Address:
      type: object
      properties: {name: {type: string}, url: {type: string}}
    UnprovenTimes:
      type: array
      description: Times of which a log may have lost records that it had confirmed. Absent if there are none.
      items:
        type: object
        properties:
          log: {type: string, description: "A sector, `logbook` or `directory`. Absent for every log."}
          from_ms: {type: integer}
          to_ms: {type: integer}
          why: {enum: [bad_disks, admit, restore]}
    Status:
      type: object
      properties:
        unproven: {$ref: "#/components/schemas/UnprovenTimes"}
        coast: {type: string}
        seen_by: {type: string}
        unapplied_sites: {type: array, items: {type: string}, description: Sites whose entries in this node's coast file differ from those in force.}
        warnings: {type: array, items: {type: string}, description: What an administrator should know before the next fault. Absent if there is nothing.}
        now_ms: {type: integer}
        nodes:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Address"
              - properties:
                  centre: {type: string, description: "Its data centre, if it names one."}
                  holds_logs: {type: boolean}
                  witness: {type: boolean, description: "It logs and votes, and keeps no fusion or history."}
                  reachable: {type: boolean}
                  ready: {type: boolean}
                  reason: {type: string}
                  clock_offset_ms: {type: integer}
                  history: {$ref: "#/components/schemas/History"}
        sectors:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              replicas: {type: array, items: {type: string}}
              leader: {type: string, description: Empty during an election.}
              heard: {type: array, items: {$ref: "#/components/schemas/Replica"}, description: The replicas that are running.}
              witnesses: {type: array, items: {type: string}, description: "They hold its log too, and may lead it."}
              parting: {type: boolean, description: "It has come of a division, and is still moving to nodes of its own."}
              agreement:
                description: How many replicas got the same digest for the step that was due at time_ms.
                properties: {agreeing: {type: integer}, replicas: {type: integer}, time_ms: {type: integer}}
              spare: {type: number, description: "The share of the last 10 s in which its busiest node ran no fusion step. Near 0, pictures are late."}
    History:
      type: object
      description: The history on one node's disk.
      properties:
        free_bytes: {type: integer}
        total_bytes: {type: integer}
        retention_ms: {type: integer}
        store: {type: string, description: The URL of its S3 store.}
        bytes_per_day: {type: integer, description: "What a day takes once it has been thinned. 0 until a file has closed."}
        full_at_ms: {type: integer, description: When the disk will fill; 0 if history will start to expire first.}
        sectors:
          type: [array, "null"]
          items:
            type: object
            properties:
              id: {type: string}
              from_ms: {type: integer, description: Its oldest picture.}
              expired_ms: {type: integer, description: "Older pictures have expired, whatever some disk still has."}
              reports_from_ms: {type: integer}
              tracks_from_ms: {type: integer}
              closed_ms: {type: integer, description: The end of its newest file.}
              log_from: {type: integer, description: The first sequence that is still in its log.}
              problem: {type: string, description: Why it is not being written.}
              repairs: {type: integer, description: Damaged or missing stretches taken from peers since the node started.}
              refilling: {type: boolean, description: It still lacks stretches that a peer may have.}
              stored_ms: {type: integer, description: The end of the newest stretch that the node has found in the store.}
              store_problem: {type: string, description: Why the store cannot be used.}
              scrubbed_ms: {type: integer, description: When every file had last been read.}
              lost_ms: {type: [array, "null"], items: {type: integer}, description: Stretches that no node has whole.}
    Replica:
      type: object
      description: Its other fields are for the nodes themselves, and may change.
      properties:
        node: {type: string}
        sector: {type: string}
        phase: {enum: [recovering, founding, waiting, catching_up, current, recording, disputed, stood_down]}
        reason: {type: string}
        rules: {type: string, description: Its node's algorithm and coast.}
        in_force: {type: string, description: Its log's.}
        applied: {type: integer}
        lag_ms: {type: integer}
        sent_ms: {type: integer, description: When the replica said all this.}
        load: {type: number, description: "The seconds that its steps take for each second of the coast. It is 0 at first, and while it records."}
        picture_ms: {type: integer, description: The time of its newest revision 0.}
        final_ms: {type: integer, description: The time of its newest final.}
        stalled: {type: string, description: "Why its pictures are not advancing, or empty."}
    LogbookEntry:
      type: object
      required: [time_ms, kind, from, node, request, status, count]
      properties:
        time_ms: {type: integer}
        kind: {enum: [sign-in, refusal, export, change]}
        who: {type: string, description: Absent for a stranger.}
        credential: {type: string, description: Its id.}
        from: {type: string, description: An IP address.}
        node: {type: string}
        request: {type: string, description: "The method, path and query."}
        status: {type: integer, description: "The answer's. After a 503, a change may or may not have been made."}
        detail: {type: string, description: "What was done, or the first 400 bytes of a change's body."}
        count: {type: integer, description: "Above 1, these came too fast for an entry each, and the other fields are of the first."}
        until_ms: {type: integer, description: The time of the last of them.}

    Credential:
      type: object
      required: [role]
      properties:
        id: {type: string, readOnly: true}
        role: {enum: [site, console, operator, admin, node], description: "A `node`'s is its certificate, and cannot be issued here."}
        member: {type: object, readOnly: true, description: "For a node: its `authority`, and its `url`, `bus` and `log` addresses."}
        name: {type: string, description: "The holder's, shown beside what the holder does."}
        site: {type: string, description: For the role `site` alone.}
        scope:
          description: >-
            For the role `console` alone. Such a token may read pictures, `watch`, `view`, `tracks`, `alerts`, `zones`, `lost`, `trail` and `passages`,
            each narrowed to the scope, and `me`, `regions`, `nodes`, `coast`, `history`, `land` and `chart`. Every other route is 403.
          properties:
            zones: {type: array, items: {type: string}, description: "The ids of its waters. The whole coast, if left out."}
            hide: {type: array, items: {$ref: "#/components/schemas/Class"}}
            sources: {type: boolean, default: false, description: Whether its tracks name their reports.}
        note: {type: string}
        issued_ms: {type: integer, readOnly: true}
        expires_ms: {type: integer, description: A year from its issue unless given.}
        subject: {type: string, readOnly: true, description: "For a sign-in, the provider's id of the person."}
        revoked: {type: boolean, readOnly: true}
