package io.foreflow.cli.setup;

import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Takes the lines of {@code install} out of a site's scripts, and leaves every other line. */
final class Unhooking {
    private Unhooking() {}

    /** Returns the scripts that it has changed. If one cannot be written, none is. */
    static List<Path> apply(List<Path> directories, String host) throws IOException, InterruptedException {
        Set<Path> scripts = findScripts(directories);
        for (Path file : scripts) {
            Script script = new Script(file, host);
            if (!script.canBeChanged() && HookBlock.isIn(script.text)) {
                throw new BadInputException("cannot change " + file + ", as its directory is read-only");
            }
        }
        List<Path> changed = new ArrayList<>();
        for (Path file : scripts) {
            if (unhook(new Script(file, host))) {
                changed.add(file);
            }
        }
        return changed;
    }

    /** Returns whether it has changed the script, which it closes. */
    static boolean unhook(Script script) throws IOException, InterruptedException {
        try (script) {
            boolean changes = HookBlock.isIn(script.text) && script.draftWithoutBlock();
            if (changes) {
                script.saveDraft();
            }
            return changes;
        }
    }

    /** Each once, and by its real name. One that is missing may have left a draft. */
    private static Set<Path> findScripts(List<Path> directories) throws IOException {
        Set<Path> scripts = new TreeSet<>();
        for (Path directory : directories.stream().filter(Files::isDirectory).toList()) {
            for (Server server : Server.values()) {
                for (String name : server.scripts) {
                    Path file = directory.resolve(name);
                    if (!Files.isSymbolicLink(file) || Files.exists(file)) {
                        scripts.add(Files.exists(file) ? file.toRealPath() : file);
                    }
                }
            }
        }
        return scripts;
    }
}
