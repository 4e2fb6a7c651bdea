# A settlement ignored the responses that prove an unanswered write

A model that tested the recovery commands on real processes found it.

## Symptom

An order lost the seats of an unanswered amendment that its next release had shown. An unanswered grant was dropped although its cancel had reported `granted`. A pool whose unanswered deletion was followed by `404` sold again, and a hold returned after `409 expired`.

## Cause

Only responses with items counted as proof, most refusals were dropped, and nothing compared the result with the responses.

## Fix

The shard searches for a history that yields every response, and names an amendment that stays ambiguous. Refusals that show a hold's state or a pool's absence are kept.

A search in any order first chose a needless addition, which fitted once two releases were swapped. It now prefers the order of the lines.

**Still open:** only the refusal itself names the pool that made a cart sold out, so a replay of one that a cancel has proved names none.

## Test

`TestLaterResponsesProveUnansweredWrites`, `TestLaterRefusalProvesAnUnansweredDeletion`, `TestRefusalsProveTheStateOfAHold`, `TestImportNamesAnAmendmentThatTheResponsesLeaveAmbiguous`.
