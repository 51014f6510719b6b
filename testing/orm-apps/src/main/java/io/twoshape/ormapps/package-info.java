/** Three versions of a Hibernate application, which differ only in their entity. */
@NullMarked
package io.twoshape.ormapps;

import org.jspecify.annotations.NullMarked;
