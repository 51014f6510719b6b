-- The administrators who have created the driver's role, or may manage it.
SELECT member FROM pg_auth_members WHERE pg_get_userbyid(roleid) = current_user AND admin_option
