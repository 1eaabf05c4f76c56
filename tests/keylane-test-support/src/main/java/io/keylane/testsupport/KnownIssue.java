package io.keylane.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a test that reproduces an open bug or a documented limit. The test asserts that the correct assertion throws,
 * so it fails once the bug is fixed. {@code -Dgroups=known-issue} selects these tests.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-issue")
public @interface KnownIssue {
    /** Returns the cause of the failure. */
    String value();
}
