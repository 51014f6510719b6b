package io.twoshape.expectedfailure;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the result of a test that is marked {@link ExpectedFailure}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    ExpectedFailure annotation = method.getExecutable().getAnnotation(ExpectedFailure.class);
    requireFailure(invocation, Objects.requireNonNull(annotation).value());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  static void requireFailure(Invocation<Void> invocation, String messageRegex) throws Throwable {
    try {
      invocation.proceed();
    } catch (Throwable failure) {
      if (Pattern.compile(messageRegex, Pattern.DOTALL).matcher(failure.toString()).find()) {
        return;
      }
      throw failure;
    }
    throw new AssertionError(
        "The test passed. Remove @ExpectedFailure and its line in docs/known-issues.md.");
  }
}
