package io.foreflow.cli.setup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A script of the site's, and a draft beside it that can be parsed before it takes the script's place. Its text has a character
 * for each byte, whatever the encoding. Links to it, its owner and its rights stay.
 */
final class Script implements AutoCloseable {
    private static final Pattern END = Pattern.compile("(?:\\A|\\n)[ \\t]*(?:return|exit)(?=[\\s;]|\\z)");

    final Path file;
    final Path draft;
    final boolean exists;
    final String text;

    /** @param host is in the draft's name, since hosts may share the directory */
    Script(Path named, String host) throws IOException {
        exists = Files.exists(named, NOFOLLOW_LINKS);
        file = exists ? named.toRealPath() : named;
        draft = file.resolveSibling(file.getFileName() + "." + host + ".new");
        text = exists ? Files.readString(file, ISO_8859_1) : "";
    }

    boolean canBeChanged() {
        return Files.isWritable(file.resolveSibling(""));
    }

    void writeDraft(String next) throws IOException {
        Files.deleteIfExists(draft);
        if (exists) {
            Files.copy(file, draft, COPY_ATTRIBUTES);
        }
        Files.writeString(draft, next, ISO_8859_1, CREATE, WRITE, TRUNCATE_EXISTING, SYNC, NOFOLLOW_LINKS);
    }

    /** Drafts the script without the lines of {@code install}. Returns false if the site's own lines cannot do without them. */
    boolean draftWithoutBlock() throws IOException, InterruptedException {
        writeDraft(HookBlock.removeFrom(text));
        return canParse(draft) || !exists || !canParse(file);
    }

    /** Whether a line after this text would be a command of its own, and not part of a quote, a here-document or its last line. */
    boolean endsCleanly(String before) throws IOException, InterruptedException {
        writeDraft("{ :\n" + before + "\n}\n");
        return canParse(draft);
    }

    /** Whether a line of this text returns or exits, outside any condition, function or here-document. */
    boolean alwaysEndsEarly(String whole) throws IOException, InterruptedException {
        for (Matcher end = END.matcher(whole); end.find(); ) {
            if (endsCleanly(whole.substring(0, end.start()))) {
                return true;
            }
        }
        return false;
    }

    /** Asks Bash, which Spark's and Hadoop's start scripts use. It runs nothing of the script. */
    private static boolean canParse(Path script) throws IOException, InterruptedException {
        return new ProcessBuilder("bash", "-O", "extglob", "-n", script.toString())
                        .redirectErrorStream(true)
                        .redirectOutput(Redirect.DISCARD)
                        .start()
                        .waitFor()
                == 0;
    }

    void saveDraft() throws IOException {
        if (Files.size(draft) == 0 && HookBlock.madeFile(text)) {
            Files.delete(file);
        } else {
            Files.move(draft, file, ATOMIC_MOVE);
        }
    }

    @Override
    public void close() throws IOException {
        if (Files.exists(draft, NOFOLLOW_LINKS)) {
            Files.delete(draft);
        }
    }
}
