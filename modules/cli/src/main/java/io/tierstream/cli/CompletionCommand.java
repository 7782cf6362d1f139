package io.tierstream.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

/** {@code tierstream completion}. */
@Command(
        name = "completion",
        description = "Print a script that completes commands and options in bash and zsh.",
        footer = {"%nExample:", "  tierstream completion > ~/.local/share/bash-completion/completions/tierstream"})
final class CompletionCommand implements Runnable {
    @Override
    public void run() {
        System.out.print(AutoComplete.bash("tierstream", Main.createCommandLine()));
    }
}
