/** Emulates the delay, bandwidth and cuts of the link between the sites. */
@NullMarked
package io.twoshape.rpc.emulation;

import org.jspecify.annotations.NullMarked;
