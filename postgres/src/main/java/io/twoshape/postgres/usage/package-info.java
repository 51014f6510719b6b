/** Evidence of which shapes the applications use. It opens gates, and no stored value needs it. */
@NullMarked
package io.twoshape.postgres.usage;

import org.jspecify.annotations.NullMarked;
