-- A regular expression for the name of a function that reads the clock.
'\m(?:(?:now|(?:clock|statement|transaction)_timestamp)(?=\s*\()|(?:current_date|(?:current_|local)time(?:stamp)?)\M)'
