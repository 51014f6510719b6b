-- The application's own subscriptions that write the table, which is the parameter. No apply worker fires the trigger.
SELECT 'subscribed-table', ARRAY[quote_ident(subname), srrelid::regclass::text]
FROM pg_subscription_rel JOIN pg_subscription ON oid = srsubid
WHERE subname <> 'twoshape' AND coalesce(pg_partition_root(srrelid), srrelid) = ?::regclass
