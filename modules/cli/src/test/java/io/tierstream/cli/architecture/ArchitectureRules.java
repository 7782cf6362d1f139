package io.tierstream.cli.architecture;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.library.dependencies.SlicesRuleDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds violations of the architecture in compiled classes. A module is a direct subpackage of {@code rootPackage}. */
record ArchitectureRules(String rootPackage) {
    /** The modules that each module may use. Nothing is implied transitively, although Maven would compile it. */
    private static final Map<String, Set<String>> ALLOWED_DEPENDENCIES = Map.ofEntries(
            Map.entry("protocol", Set.of()),
            Map.entry("protocolserver", Set.of("protocol")),
            Map.entry("s3emulator", Set.of()),
            Map.entry("compression", Set.of()),
            Map.entry("chunk", Set.of("protocol", "protocolserver", "compression")),
            Map.entry("testkit", Set.of("protocol", "protocolserver")),
            Map.entry("journal", Set.of("protocol", "protocolserver")),
            Map.entry("controller", Set.of("protocol", "protocolserver")),
            Map.entry("client", Set.of("protocol", "chunk")),
            Map.entry("kafkabatch", Set.of("protocol")),
            Map.entry("store", Set.of("protocol", "protocolserver", "chunk", "kafkabatch")),
            Map.entry("text", Set.of("protocol", "client")),
            Map.entry("http", Set.of("protocol", "protocolserver", "client", "text")),
            Map.entry("iceberg", Set.of("protocol", "protocolserver", "chunk", "client")),
            Map.entry("kafka", Set.of("protocol", "protocolserver", "client", "kafkabatch")),
            Map.entry(
                    "server",
                    Set.of(
                            "protocol",
                            "protocolserver",
                            "chunk",
                            "compression",
                            "client",
                            "text",
                            "http",
                            "kafka",
                            "iceberg",
                            "journal",
                            "store",
                            "controller")),
            Map.entry("bench", Set.of("protocol", "client")),
            Map.entry("cli", Set.of("protocol", "protocolserver", "client", "text", "server", "bench", "s3emulator")),
            Map.entry(
                    "simulation",
                    Set.of(
                            "protocol",
                            "protocolserver",
                            "chunk",
                            "journal",
                            "store",
                            "controller",
                            "server",
                            "client",
                            "testkit")));

    private static final Set<String> STATE_MACHINE_MODULES =
            Set.of("journal", "kafka", "kafkabatch", "store", "controller", "client");

    /** Packages that connect state machines to disks, to Raft and to application threads. */
    private static final Pattern ADAPTER_PACKAGE = Pattern.compile("client|.*\\.(disk|ratis)(\\..*)?");

    /** Matches the full names of the members that read a clock, use a thread or produce unseeded random numbers. */
    private static final Pattern NONDETERMINISTIC_MEMBER = Pattern.compile(String.join(
            "|",
            "java.lang.System.(nanoTime|currentTimeMillis)\\(\\)",
            "java.time.\\w+.(now|system\\w*)\\(.*",
            "java.lang.Thread[.$].*",
            "java.util.Timer\\..*",
            "java.util.concurrent.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor|locks.LockSupport)\\..*",
            "java.util.concurrent.CompletableFuture.(orTimeout|completeOnTimeout|delayedExecutor)\\(.*",
            "java.util.concurrent.Complet\\w+.\\w+Async\\((?!.*Executor\\)).*",
            "java.util.(Random|SplittableRandom).<init>\\(\\)",
            "java.util.random.RandomGenerator.(getDefault|of)\\(.*",
            "java.(util.concurrent.ThreadLocalRandom|security.SecureRandom)\\..*",
            "java.lang.(Strict)?Math.random\\(\\)",
            "java.util.UUID.randomUUID\\(\\)",
            "java.util.Collections.shuffle\\(java.util.List\\)"));

    List<String> findForbiddenDependencies(JavaClasses classes) {
        List<String> violations = new ArrayList<>();
        for (JavaClass origin : classes) {
            String module = getModule(origin);
            Set<String> allowedModules = ALLOWED_DEPENDENCIES.get(module);
            if (allowedModules == null) {
                violations.add("%s is in module=%s, which has no rule".formatted(origin.getName(), module));
                continue;
            }
            for (Dependency dependency : origin.getDirectDependenciesFromSelf()) {
                String target = getModule(dependency.getTargetClass());
                if (!target.isEmpty() && !target.equals(module) && !allowedModules.contains(target)) {
                    violations.add("%s must not use %s: %s".formatted(module, target, dependency.getDescription()));
                }
            }
        }
        return violations;
    }

    List<String> findNondeterministicAccesses(JavaClasses classes) {
        return classes.stream()
                .filter(origin -> STATE_MACHINE_MODULES.contains(getModule(origin)))
                .filter(origin ->
                        !ADAPTER_PACKAGE.matcher(getRelativePackage(origin)).matches())
                .flatMap(origin -> origin.getAccessesFromSelf().stream())
                .filter(access -> NONDETERMINISTIC_MEMBER
                        .matcher(access.getTarget().getFullName())
                        .matches())
                .map(JavaAccess::getDescription)
                .toList();
    }

    /** Returns one description, with the dependencies that form it, for each cycle between packages. */
    List<String> findPackageCycles(JavaClasses classes) {
        return SlicesRuleDefinition.slices()
                .assignedFrom(new PackageAssignment())
                .should()
                .beFreeOfCycles()
                .evaluate(classes)
                .getFailureReport()
                .getDetails();
    }

    /** Returns the empty string for a class outside the root package. */
    private String getModule(JavaClass javaClass) {
        return getRelativePackage(javaClass).split("\\.", 2)[0];
    }

    private String getRelativePackage(JavaClass javaClass) {
        String packageName = javaClass.getBaseComponentType().getPackageName();
        return packageName.startsWith(rootPackage + ".") ? packageName.substring(rootPackage.length() + 1) : "";
    }
}
