-- The expression of a row of pg_constraint, without the exemption of the apply worker.
regexp_replace(pg_get_expr(conbin, conrelid), '^\(twoshape\.is_apply_worker\(\) OR(?: false OR)? ?(.*)\)$', '\1')
