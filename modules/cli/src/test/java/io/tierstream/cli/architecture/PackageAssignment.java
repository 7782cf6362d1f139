package io.tierstream.cli.architecture;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import io.tierstream.client.TierstreamClient;
import java.util.Set;

/**
 * Makes each package one node of the dependency graph. The client's API package is two nodes: its public types are below the
 * state machines, and its entry point with the package-private adapters is above them.
 */
final class PackageAssignment implements SliceAssignment {
    /** The package-private classes that belong to the public types. */
    private static final Set<String> API_SUPPORT_CLASSES =
            Set.of("AppendFuture", "CutText", "ListCursor", "OptionChecks");

    @Override
    public SliceIdentifier getIdentifierOf(JavaClass javaClass) {
        JavaClass type = javaClass.getBaseComponentType();
        return type.getEnclosingClass()
                .map(this::getIdentifierOf)
                .orElseGet(() -> SliceIdentifier.of(isClientFacade(type) ? "client facade" : type.getPackageName()));
    }

    @Override
    public String getDescription() {
        return "packages";
    }

    private static boolean isClientFacade(JavaClass type) {
        return type.getPackageName().equals(TierstreamClient.class.getPackageName())
                && !API_SUPPORT_CLASSES.contains(type.getSimpleName())
                && (type.isEquivalentTo(TierstreamClient.class)
                        || !type.getModifiers().contains(JavaModifier.PUBLIC));
    }
}
