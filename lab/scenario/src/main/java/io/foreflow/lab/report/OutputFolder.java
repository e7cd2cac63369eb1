package io.foreflow.lab.report;

import io.foreflow.common.BadInputException;
import io.foreflow.common.DurableFile;
import io.foreflow.lab.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A folder under {@code --out} that each run replaces. It lists the files that it was given, and removes no others. */
public record OutputFolder(Path path) {
    private static final String LIST = ".foreflow-files";

    /** Call before a long run too, so that it is refused at once. */
    public void requireOurs() {
        try {
            if (Files.exists(path, LinkOption.NOFOLLOW_LINKS) && !Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
                throw refusal(path);
            }
            Path list = path.resolve(LIST);
            Set<String> ours = Files.exists(list) ? Set.copyOf(Files.readAllLines(list)) : Set.of();
            for (Path file : FileTrees.files(path)) {
                if (!file.toString().startsWith(LIST) && !ours.contains(file.toString())) {
                    throw refusal(path.resolve(file));
                }
            }
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot read " + path, e);
        }
    }

    /** Replaces its files with those of these trees, merged. */
    public void replaceWith(List<Path> trees) throws IOException {
        replaceWith(Map.of("", trees));
    }

    /** The same, with each key's trees in a subfolder of that name. */
    public void replaceWith(Map<String, List<Path>> treesByName) throws IOException {
        requireOurs();
        Map<Path, Path> sources = new LinkedHashMap<>();
        for (Map.Entry<String, List<Path>> named : treesByName.entrySet()) {
            for (Path tree : named.getValue()) {
                FileTrees.files(tree)
                        .forEach(file -> sources.put(Path.of(named.getKey()).resolve(file), tree.resolve(file)));
            }
        }
        // The list outlasts the old files and precedes the new, so a run that is cut off leaves none unlisted.
        for (Path entry : entries()) {
            if (!entry.endsWith(LIST)) {
                FileTrees.delete(entry);
            }
        }
        DurableFile.writePublic(
                path.resolve(LIST),
                sources.keySet().stream().map(file -> file + "\n").collect(Collectors.joining()));
        for (Map.Entry<Path, Path> source : sources.entrySet()) {
            Path copy = path.resolve(source.getKey());
            Files.createDirectories(copy.getParent());
            try {
                Files.copy(source.getValue(), copy, StandardCopyOption.REPLACE_EXISTING);
            } catch (NoSuchFileException vanished) {
                // Its process is still running, and has removed it.
            }
        }
    }

    private List<Path> entries() throws IOException {
        try (var entries = Files.list(Files.createDirectories(path))) {
            return entries.toList();
        }
    }

    private BadInputException refusal(Path file) {
        return new BadInputException("--out: " + path + " would be replaced, but " + file
                + " is not known to be from an earlier run; move it away, or name another directory");
    }
}
