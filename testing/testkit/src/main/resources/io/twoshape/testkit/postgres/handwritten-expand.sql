-- Expand in pgroll's manner: new columns, a flag for the backfill, a two-way trigger and a view.
-- Unlike the translator, the trigger splits only at commas, and takes any text for an address.
ALTER TABLE public.shipments
  ADD street text, ADD unit text, ADD city text, ADD region text, ADD postal_code text, ADD country text,
  ADD address_unparsed text, ADD needs_backfill boolean DEFAULT true;

CREATE FUNCTION public.translate_address() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  parts text[];
  part_count int;
BEGIN
  IF (NEW.street, NEW.unit, NEW.city, NEW.region, NEW.postal_code, NEW.country) IS DISTINCT FROM
     (OLD.street, OLD.unit, OLD.city, OLD.region, OLD.postal_code, OLD.country) THEN
    NEW.address :=
      concat_ws(', ', NEW.street, NEW.unit, NEW.city, concat_ws(' ', NEW.region, NEW.postal_code), NEW.country);
  ELSIF OLD.needs_backfill OR NEW.address IS DISTINCT FROM OLD.address THEN
    parts := string_to_array(NEW.address, ', ');
    part_count := cardinality(parts);
    NEW.street := parts[1];
    NEW.unit := CASE WHEN part_count > 3 THEN parts[2] END;
    NEW.city := parts[part_count - 1];
    NEW.region := split_part(parts[part_count], ' ', 1);
    NEW.postal_code := split_part(parts[part_count], ' ', 2);
  END IF;
  NEW.needs_backfill := false;
  RETURN NEW;
END $$;

CREATE TRIGGER translate_address BEFORE INSERT OR UPDATE ON public.shipments
  FOR EACH ROW EXECUTE FUNCTION public.translate_address();

CREATE SCHEMA shipments_v2;
CREATE VIEW shipments_v2.shipments AS
  SELECT id, version, street, unit, city, region, postal_code, country, address_unparsed,
    status, recipient, weight_grams, notes
  FROM public.shipments;
GRANT USAGE ON SCHEMA shipments_v2 TO app_v2;
GRANT SELECT, INSERT, UPDATE, DELETE ON shipments_v2.shipments TO app_v2;
