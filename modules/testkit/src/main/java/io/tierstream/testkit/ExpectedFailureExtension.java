package io.tierstream.testkit;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the result of a test method that has {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        ExpectedFailure expected = method.getExecutable().getAnnotation(ExpectedFailure.class);
        requireFailure(expected.bug(), expected.message(), invocation);
    }

    static void requireFailure(String bug, String message, Invocation<?> invocation) {
        try {
            invocation.proceed();
        } catch (Throwable failure) {
            Pattern pattern = Pattern.compile(message, Pattern.DOTALL);
            if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                    .anyMatch(cause -> pattern.matcher(cause.toString()).find())) {
                return;
            }
            throw new AssertionError(
                    "the test of bug=%s failed for another reason than message=%s".formatted(bug, message), failure);
        }
        throw new AssertionError(
                "the test of bug=%s passed; if the bug is fixed, remove @ExpectedFailure and the known issue"
                        .formatted(bug));
    }
}
