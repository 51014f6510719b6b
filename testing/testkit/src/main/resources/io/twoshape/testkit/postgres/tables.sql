-- The tables of a run. Every generator runs this script, so it holds a lock and may be repeated.
SELECT pg_advisory_xact_lock(hashtext('twoshape bench'));

-- Each write takes its row's version from here, so versions rise across a delete and an insert.
CREATE SEQUENCE IF NOT EXISTS public.shipment_versions START 2;

CREATE TABLE IF NOT EXISTS public.shipments (
  id text COLLATE "C" PRIMARY KEY,
  version bigint NOT NULL,
  address text,
  status text,
  recipient text,
  weight_grams bigint,
  notes text
);

CREATE TABLE IF NOT EXISTS public.shipment_events (
  id text COLLATE "C" PRIMARY KEY,
  version bigint NOT NULL,
  shipment_id text COLLATE "C" REFERENCES public.shipments ON DELETE SET NULL,
  shipment_key text
);
CREATE INDEX IF NOT EXISTS shipment_events_shipment_id ON public.shipment_events (shipment_id);

-- One row for each generator, through which they keep in step.
CREATE TABLE IF NOT EXISTS public.bench_progress (
  id text PRIMARY KEY,
  version bigint NOT NULL,
  weight_grams bigint,
  notes text
);

GRANT USAGE ON SEQUENCE public.shipment_versions TO app_v1, app_v2;
GRANT SELECT, INSERT, UPDATE, DELETE ON public.shipments, public.shipment_events, public.bench_progress
  TO app_v1, app_v2;
