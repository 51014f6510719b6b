/** The {@code postal-address} translator. */
@NullMarked
package io.twoshape.postaladdress;

import org.jspecify.annotations.NullMarked;
