-- The application's own subscriptions that write the table, which is the parameter. No apply worker fires the trigger.
SELECT format('the rows that subscription %I writes to table %s are not translated; remove the table from it', subname, srrelid::regclass)
FROM pg_subscription_rel JOIN pg_subscription ON oid = srsubid
WHERE subname <> 'twoshape' AND coalesce(pg_partition_root(srrelid), srrelid) = ?::regclass
