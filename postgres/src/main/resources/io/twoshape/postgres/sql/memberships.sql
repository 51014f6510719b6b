-- The creator of a role becomes its member, but with no access to what the role may use.
SELECT xmin AS version, * FROM pg_auth_members
WHERE inherit_option OR set_option OR member NOT IN (SELECT oid FROM pg_roles WHERE rolcreaterole)
