-- Each table, and the index by which the standby will find its rows. Without one, it compares whole rows.
SELECT user_relations.oid AS table_id, name AS table_name, relreplident, (
  SELECT indexrelid FROM pg_index
  WHERE indrelid = user_relations.oid AND indisunique AND indimmediate AND indisvalid
    AND indpred IS NULL AND indexprs IS NULL
    AND (indisprimary OR indisreplident OR relreplident <> 'f' AND NOT EXISTS (
      SELECT FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])
        AND (NOT attnotnull OR attgenerated <> '')))
  ORDER BY indisreplident DESC, indisprimary DESC, indnkeyatts, indexrelid::regclass::text COLLATE "C" LIMIT 1
) AS index_id
FROM user_relations JOIN pg_class USING (oid, relkind) WHERE relkind = 'r'
