/** Runs the operator's DDL at both sites, and follows the partitions that jobs change. */
@NullMarked
package io.twoshape.postgres.ddl;

import org.jspecify.annotations.NullMarked;
