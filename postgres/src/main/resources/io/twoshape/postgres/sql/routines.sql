-- The driver's views, functions and triggers. Each script replaces what exists, so every upgrade runs them all.

CREATE OR REPLACE VIEW twoshape.user_relations AS
${user-relations};

${providers}

${routing}

${commands}

${jobs}

${dropped-objects}

${stream}

${site-copy}

${deferred-objects}

${stream-audit}

${slot-mirrors}

${table-adaptations}

${materialized-views}

${extension-rows}

${event-triggers}

${commit-markers}

${ddl-steps}

${cutover}

${promotion}

${partitions}

${ddl-statements}

${ddl-guards}

${functions}

${shapes}

${row-stamp}

${statement-text}

${merge-actions}

${stamp-upgrade}

${shape-upgrade}

${contract}

${read-hook}

${view-defaults}

${column-properties}

${table-locks}

${new-objects}

${conversions}

${widening}

${replacements}

${table-alias}

${batches}

${pacing}

${queue}

${probe}

${privileges}
