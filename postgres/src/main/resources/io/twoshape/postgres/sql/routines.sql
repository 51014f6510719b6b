-- The driver's views, functions and triggers. Each script replaces what exists, so every upgrade runs them all.

CREATE OR REPLACE VIEW twoshape.user_relations AS
${user-relations};

${commands}

${stream}

${commit-markers}

${cutover}

${functions}

${shapes}

${row-stamp}

${stamp-upgrade}

${contract}

${read-hook}

${view-defaults}

${column-properties}

${queue}

${probe}

${privileges}
