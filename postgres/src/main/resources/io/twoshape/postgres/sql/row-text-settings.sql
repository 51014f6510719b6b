-- The clauses of a function that prints or reads rows as text, alike at each site.
SET search_path = pg_catalog, pg_temp SET TimeZone = 'UTC' SET DateStyle = ISO SET IntervalStyle = postgres
SET extra_float_digits = 1 SET bytea_output = hex SET lc_monetary = 'C' SET array_nulls = on SET xmloption = content
SET row_security = off SET standard_conforming_strings = on
