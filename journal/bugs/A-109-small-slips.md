# A-109 Seven small slips in the guards

**Found by** an independent test of limits and roles.

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| a | A site at an administrator's route, with `?x=1`, got 400, and no refusal was recorded | parameters were judged before the role | the guard refuses for the query only once the role is good |
| b | 400 leading spaces blanked a change's detail | the body's first bytes were kept | the spaces are skipped |
| c | Another caller of the same name gets 200 for a used key, with the same request | the request's digest has the name, and not the credential | an act also keeps a digest of its credential |
| d | `"untimed": null` refused a scan, with its call | null was not allowed | it is false |
| e | One Latin-1 byte dropped all of a call's words | the field's fault dropped the field | only that byte is replaced |
| f, g | An odd key kept a quarantine out of the logbook, and a token sent as a key was shown | keys were not checked | [they are](L-103-odd-keys.md) |

**Why c has a field of its own.** With the credential in the request's digest, old and new nodes would give each other's retries 409 during a rolling upgrade, though the act is saved. An act without the field matches any credential of its name.

**Tests.** `TestWhatANodeDoesNotUnderstandIsRefusedByName`, `TestACallsWordsOutlastAByteThatIsNotUTF8`, `TestAUsedKeyServesOnlyItsOwnRequestAndCredential`.
