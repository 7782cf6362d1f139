package io.tierstream.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The hidden option with which the processes of a temporary cluster avoid outliving a killed demo or test. */
final class ParentOption {
    @Option(names = "--parent-pid", hidden = true)
    @Nullable
    Long parentPid;

    /** If the option is set, halts this JVM when that process ends. */
    void haltOnParentExit() {
        if (parentPid != null) {
            Runnable halt = () -> Runtime.getRuntime().halt(1);
            ProcessHandle.of(parentPid)
                    .ifPresentOrElse(parent -> parent.onExit().thenRun(halt), halt);
        }
    }
}
