# HTTP conditions and parameters were misread or ignored

Found by an independent test of the HTTP API.

## How it showed

`If-Match: "0"` created a row, `"1""0"` matched version 10, GET ignored `If-Match`, and `unparse=true` returned every row.

## Cause

The parser removed all quotes and read only the first of repeated headers. No code looked at inputs that a handler did not ask for.

## Fix

A route that needs the app or operator token declares its inputs (`RouteInputs`), and any other gets 400. That includes `POST /v1/commands?dry_run=true`, which ran the command.
`If-Match` is parsed strictly, and GET evaluates both conditions.

## Test

`HttpApiIT` and `HttpServerTest.refusesAnInputThatTheRouteWouldIgnore`.
