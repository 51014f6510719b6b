SELECT seqrelid::regclass FROM pg_sequence, pg_attribute
WHERE attrelid = table_id AND attname = column_name AND (
  EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = seqrelid
            AND refclassid = classid AND refobjid = attrelid AND refobjsubid = attnum)
  OR seqtypid <> 'bigint'::regtype AND EXISTS (
    SELECT FROM pg_attrdef JOIN pg_depend ON classid = pg_attrdef.tableoid AND objid = oid
    WHERE adrelid = attrelid AND adnum = attnum AND refclassid = 'pg_class'::regclass AND refobjid = seqrelid))
