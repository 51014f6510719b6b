-- A regular expression for an SQL comment, under any setting of standard_conforming_strings.
E'--[^\n]*|/[*](?:[^*]|[*]+[^*/])*[*]+/'
