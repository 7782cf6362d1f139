package io.tierstream.protocol.model;

import java.util.Locale;

/** A right on every stream whose name starts with {@code prefix}. The empty prefix covers all streams. */
public record Permission(Right right, String prefix) {
    public static final Permission CLUSTER_ADMIN = new Permission(Right.ADMIN, "");

    public boolean includes(Right requiredRight) {
        return right == requiredRight || right == Right.ADMIN;
    }

    @Override
    public String toString() {
        return right.name().toLowerCase(Locale.ROOT) + ":" + prefix + "*";
    }
}
