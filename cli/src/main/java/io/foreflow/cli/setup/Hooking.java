package io.foreflow.cli.setup;

import io.foreflow.agent.conf.HookOption;
import io.foreflow.agent.conf.ShellVariables;
import io.foreflow.cli.setup.Server.Variable;
import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Gives a server the hook at its next start, by lines that only add to its options. The site's scripts are read and never run, since
 * they may delete files by variables that only the server's unit sets.
 *
 * @param directory the server's settings
 * @param meeting where hooks find the agent
 */
record Hooking(Server server, Path directory, Path jar, Path meeting, String host) {
    /** Tasks that an earlier run had steered stay so. Returns what to tell the operator, if anything has changed. */
    Optional<String> apply(boolean steersTasks) throws InterruptedException {
        try {
            Path named = findLastScript();
            List<Script> hooked = findHookedScripts();
            try (Script script = new Script(named, host)) {
                boolean steers = steersTasks || hooked.stream().anyMatch(each -> HookBlock.steersIn(each.text));
                // Hosts may share a directory that only one of them can write.
                if (!script.canBeChanged()
                        && blockFor(read(UnaryOperator.identity()), steers).isEmpty()) {
                    return Optional.empty();
                }
                Optional<String> news = change(named, script, steers);
                // Lines in an earlier script would keep the last one from giving an empty variable its default.
                for (Script earlier : hooked) {
                    if (!earlier.file.equals(script.file)) {
                        Unhooking.unhook(earlier);
                    }
                }
                return news;
            }
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot add the hook in " + directory, e);
        }
    }

    List<Script> findHookedScripts() throws IOException {
        List<Script> hooked = new ArrayList<>();
        for (Path candidate : ownScripts()) {
            Script script = new Script(candidate, host);
            if (HookBlock.isIn(script.text)) {
                hooked.add(script);
            }
        }
        return hooked;
    }

    private Path findLastScript() {
        List<Path> own = ownScripts();
        return own.stream().filter(Files::exists).reduce(own.get(0), (earlier, later) -> later);
    }

    private List<Path> ownScripts() {
        return server.scripts.stream()
                .dropWhile(name -> !name.equals(server.usualScript))
                .map(directory::resolve)
                .toList();
    }

    private Optional<String> change(Path named, Script script, boolean steersTasks)
            throws IOException, InterruptedException {
        if (!script.draftWithoutBlock()) {
            throw refusal(named, "a condition of the site's encloses the lines that install wrote");
        }
        String own = HookBlock.removeFrom(script.text);
        ShellVariables site = read(HookBlock::removeFrom);
        HookBlock block = blockFor(site, steersTasks);
        String next = block.appendTo(own, !script.exists || HookBlock.madeFile(script.text));
        if (!block.isEmpty()) {
            if (!script.endsCleanly(own)) {
                throw refusal(named, "Bash cannot parse it, or would take further lines for part of its last command");
            } else if (script.alwaysEndsEarly(own)) {
                throw refusal(named, "it returns or exits before its end");
            } else if (server.variables.stream().flatMap(Variable::names).anyMatch(site::mayBeReadOnly)) {
                throw refusal(named, "the server's scripts make its options read-only");
            }
        }
        if (next.equals(script.text)) {
            return Optional.empty();
        }
        script.writeDraft(next);
        script.saveDraft();
        return Optional.of((block.isEmpty() ? "Left the hook to the site's own lines in " : "Added the hook to ")
                + named + ", for the server's next start.");
    }

    /** What the options lack. An option of the site's that cannot be seen is given a second time, which the hook ignores. */
    private HookBlock blockFor(ShellVariables site, boolean steersTasks) {
        HookBlock block = new HookBlock();
        for (Variable variable : server.variables) {
            if (!HookOption.isIn(variable.textIn(site))) {
                block.addHook(variable, jar, "-javaagent:" + jar + "=" + meeting);
            }
        }
        Variable launcher = server.variables.get(0);
        if (steersTasks && !launcher.textIn(site).contains(HookBlock.STEERING)) {
            block.addSteering(launcher);
        }
        return block;
    }

    private ShellVariables read(UnaryOperator<String> edit) throws IOException {
        List<String> texts = new ArrayList<>();
        for (String name : server.scripts) {
            if (Files.exists(directory.resolve(name))) {
                texts.add(edit.apply(new Script(directory.resolve(name), host).text));
            }
        }
        return new ShellVariables(directory, String.join("\n", texts));
    }

    private static BadInputException refusal(Path script, String cause) {
        return new BadInputException(script + " is unchanged, since " + cause
                + ". Add the hook's option yourself, as docs/hook.md says, and give install --no-hook");
    }
}
