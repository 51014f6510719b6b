# Five connection forms that work in `psql` were refused

**Found by** an independent tester of connections.

| Form | Cause | Fix |
| --- | --- | --- |
| Several hosts with `subscription_host` | The list of ports stayed | The primary's value fills in, unless the parameter is a list |
| An EC key in PEM | pgJDBC assumes RSA | The certificate names the algorithm |
| `~/.postgresql/postgresql.key` | pgJDBC's default is another file | It is used if pgJDBC can read it. Another format would fail logins that need no certificate |
| A name or a password that is not ASCII, in locale C | Java encodes a child's arguments and variables in the locale | The launcher replaces that locale by `C.UTF-8` |

**Tests.** `DatabaseUrlTest.subscriptionParameterCombinesWithSeveralHosts`, `ConnectionFormsIT.clientCertificateWithAnEllipticCurveKeyAuthenticates` and `PostgresConnectionsIT.nameAndPasswordThatAreNotAsciiWorkInLocaleC`.
Only the tester's script covers the default key.
