package io.twoshape.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The format version that added a record component. In data of an earlier version, the component
 * reads as if its bytes were zero: 0, false, empty, null, an enum's first constant, or a record of
 * those. Formats that share a record therefore share their version numbers.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
  int value();
}
