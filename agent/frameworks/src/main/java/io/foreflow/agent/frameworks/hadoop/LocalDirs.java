package io.foreflow.agent.frameworks.hadoop;

import io.foreflow.agent.frameworks.files.Directories;
import io.foreflow.agent.frameworks.files.Part;
import io.foreflow.agent.frameworks.files.RegularFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a NodeManager keeps things, under each of its local directories. */
final class LocalDirs {
    static final String LAUNCH_SCRIPT = "launch_container.sh";

    private static final String ANY = "*";

    /** The user, the application and the attempt. */
    private static final List<String> TO_OUTPUT = List.of("usercache", ANY, "appcache", ANY, "output", ANY);

    /** The application and the container. */
    private static final List<String> TO_SCRIPT = List.of("nmPrivate", ANY, ANY);

    /** A map's index or data. */
    record MapFile(OutputName map, Part.Kind kind, Path path) {}

    private LocalDirs() {}

    static String nameOf(Part.Kind kind) {
        return kind == Part.Kind.INDEX ? "file.out.index" : "file.out";
    }

    /** Whether a name is a map's file or a launch script, or leads to one, in a directory that leads to one. */
    static boolean matters(List<String> directory, String name) {
        boolean toScript = (directory.isEmpty() ? name : directory.get(0)).equals(TO_SCRIPT.get(0));
        List<String> steps = toScript ? TO_SCRIPT : TO_OUTPUT;
        if (directory.size() < steps.size()) {
            return steps.get(directory.size()).equals(ANY)
                    || steps.get(directory.size()).equals(name);
        }
        return directory.size() == steps.size() && (toScript ? name.equals(LAUNCH_SCRIPT) : kindOf(name) != null);
    }

    /** Of a directory that matters. Empty above the applications' own. */
    static String applicationAt(List<String> directory) {
        int step =
                directory.indexOf(TO_SCRIPT.get(0)) == 0 ? TO_SCRIPT.indexOf(ANY) : TO_OUTPUT.indexOf("appcache") + 1;
        return step < directory.size() ? directory.get(step) : "";
    }

    /** Null for any other file, and for one that claims to be another job's. */
    static @Nullable MapFile parse(Path file, List<Traits> frameworks) {
        int names = file.getNameCount();
        Part.Kind kind = kindOf(file.getFileName().toString());
        OutputName map = kind == null || names <= TO_OUTPUT.size()
                ? null
                : OutputName.parse(file.getName(names - 2).toString(), frameworks);
        return kind != null && map != null && file.endsWith(fromUser(map).resolve(nameOf(kind)))
                ? new MapFile(map, kind, file)
                : null;
    }

    /** Reads the disk. Looks under every user, because a request does not say whose job it is for. */
    static List<MapFile> search(Path root, List<OutputName> maps) {
        List<MapFile> found = new ArrayList<>();
        for (Path user : Directories.in(root.resolve(TO_OUTPUT.get(0)))) {
            for (OutputName map : maps) {
                for (Part.Kind kind : Part.Kind.values()) {
                    Path file = user.resolve(fromUser(map)).resolve(nameOf(kind));
                    if (RegularFile.isAt(file)) {
                        found.add(new MapFile(map, kind, file));
                    }
                }
            }
        }
        return found;
    }

    private static Path fromUser(OutputName map) {
        return Path.of("appcache", map.application(), "output", map.text());
    }

    private static Part.@Nullable Kind kindOf(String name) {
        for (Part.Kind kind : Part.Kind.values()) {
            if (name.equals(nameOf(kind))) {
                return kind;
            }
        }
        return null;
    }
}
