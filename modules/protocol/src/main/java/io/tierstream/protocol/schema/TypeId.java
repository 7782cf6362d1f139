package io.tierstream.protocol.schema;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The encoded tag of a record within a sealed hierarchy, or of a constant within an enum. A tag is unique there, and never reassigned. */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface TypeId {
    int value();
}
