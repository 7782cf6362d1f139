package io.tierstream.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a {@code @Test} that asserts a promise which an open bug breaks. The test succeeds only if its method fails as
 * {@link #message} describes. The bug's fix removes the annotation.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
    /** The bug's name in the known issues of {@code README.md}. */
    String bug();

    /** A regular expression that occurs in the {@code toString} of the thrown exception or of one of its causes. */
    String message();
}
