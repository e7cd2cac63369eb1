package io.foreflow.lab.traces;

import com.github.luben.zstd.ZstdInputStream;
import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.LineNumberReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;

/** A trace's lines that are not blank, one at a time, with complaints that name the current one. */
final class Lines implements AutoCloseable {
    private static final Pattern GAP = Pattern.compile("\\h+");
    private static final Pattern ZSTD = Pattern.compile(".*\\.zstd(\\.inprogress|\\.compact)?");
    private static final Pattern OTHER_CODEC = Pattern.compile(".*\\.(lz4|lzf|snappy|gz)(\\.inprogress|\\.compact)?");

    private final Path file;
    private final LineNumberReader reader;
    private String text = "";

    Lines(Path file) {
        this.file = file;
        if (OTHER_CODEC.matcher(file.toString()).matches()) {
            throw new BadInputException(file + ": only plain and zstd files can be read; unpack it first");
        }
        try {
            InputStream in = Files.newInputStream(file);
            reader = new LineNumberReader(
                    new YamlUnicodeReader(ZSTD.matcher(file.toString()).matches() ? new ZstdInputStream(in) : in));
        } catch (NoSuchFileException e) {
            throw new BadInputException(file + ": no such file", e);
        } catch (IOException e) {
            throw BadInputException.ofFile(file + ": cannot be read", e);
        }
    }

    /** Moves to the next line, if there is one. */
    boolean advance() {
        try {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                if (!line.isBlank()) {
                    text = line.strip();
                    return true;
                }
            }
            return false;
        } catch (CharacterCodingException e) {
            throw new BadInputException(file + ": not UTF-8 text; save it as UTF-8", e);
        } catch (IOException e) {
            throw error("cannot read on: " + e.getMessage());
        }
    }

    String text() {
        return text;
    }

    String[] fields() {
        return GAP.split(text, -1);
    }

    int fieldCount() {
        return fields().length;
    }

    /** A field that holds a whole number from 0 to the limit. */
    long whole(String field, String meaning, long limit) {
        if (!field.matches("\\d{1,18}") || Long.parseLong(field) > limit) {
            throw error(meaning + " is '" + field + "', not a whole number from 0 to " + limit);
        }
        return Long.parseLong(field);
    }

    BadInputException error(String cause) {
        return new BadInputException(file + ":" + Math.max(1, reader.getLineNumber()) + ": " + cause);
    }

    @Override
    public void close() {
        try {
            reader.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
