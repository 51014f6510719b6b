package io.twoshape.expectedfailure;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behavior and fails because of an open bug. The build fails if
 * the test passes, or fails for another reason.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
  /** A regular expression to find in the failure's message. A dot also matches a line break. */
  String value();
}
