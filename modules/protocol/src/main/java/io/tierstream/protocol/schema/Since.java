package io.tierstream.protocol.schema;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The format version that added a record component, an enum constant or a member of a sealed interface.
 *
 * <p>In a value of an earlier version, the component decodes as 0, false, empty, the enum constant with the id 0 or, if it is
 * {@code @Nullable}, null. While a component has that default, the value does not need the version.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.FIELD, ElementType.TYPE})
public @interface Since {
    int value();

    /** Whether the component is omitted for a peer of an earlier version, which otherwise refuses the message. */
    boolean ignorable() default false;

    /** The name of the enum constant that replaces this one for a peer of an earlier version, or an empty string. */
    String fallback() default "";
}
