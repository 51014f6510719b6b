# An expired store certificate passed the gates

Found by a review of the project's own records.

## How it showed

Only control nodes' certificates were probed, so a cutover could open a site to which no client can connect.

## Cause

Established connections between nodes survive the expiry, so the site looked healthy.

## Fix

Each store node reports in its heartbeat whether its certificate or the authority's has expired. The `certificates` gate is closed while a live node of the target does.

## Test

`CertificateScheduleTest`.

## Alternatives and cost

Probing would cost the control leader 500 TLS handshakes per second with 1,000 nodes.
