/** The YCSB binding. */
@NullMarked
package io.twoshape.ycsb;

import org.jspecify.annotations.NullMarked;
