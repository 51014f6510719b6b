-- The first parameter says whether the source has an enabled event trigger. Version 16 lacks the setting.
SELECT 'event-trigger-privilege', ARRAY[quote_ident(current_user)]::text[]
WHERE ? AND (current_setting('event_triggers', true) IS NULL OR NOT has_parameter_privilege('event_triggers', 'SET'))
