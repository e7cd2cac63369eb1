package io.foreflow.eventlogs;

import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.Charsets;
import org.apache.commons.io.input.BOMInputStream;

/** A trace's lines that are not blank, one at a time, with complaints that name the current one. */
public final class Lines implements AutoCloseable {
    /** What bytes that are not UTF-8 become. Before 3.0, Spark wrote logs in the driver's own charset. */
    public static final String UNDECODED = "\uFFFD";

    /** A spreadsheet may put a cell in quotes, and then doubles those in it. */
    private static final Pattern FIELD = Pattern.compile("\"((?:[^\"]++|\"\")*+)\"(?!\\H)|\\H+");

    /** A point before three digits and no exponent may separate thousands. */
    private static final Pattern NUMBER = Pattern.compile("\\d{1,18}(?:\\.00?|(?:\\.\\d{1,20})?[eE]\\+?\\d{1,3})?");

    private final Path file;
    private final LineNumberReader reader;
    private String text = "";

    public Lines(Path file) {
        this.file = file;
        try {
            BOMInputStream in = BOMInputStream.builder()
                    .setInputStream(Codec.unpack(Files.newInputStream(file)))
                    .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                    .get();
            reader = new LineNumberReader(
                    new InputStreamReader(in, Charsets.toCharset(in.getBOMCharsetName(), StandardCharsets.UTF_8)));
        } catch (IOException e) {
            throw BadInputException.ofFile(file + ": cannot be read", e);
        }
    }

    /** Moves to the next line, if there is one. */
    public boolean advance() {
        try {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                if (!line.isBlank()) {
                    text = line.strip();
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw error("the packed file is cut short or damaged after this line (" + e.getMessage() + ")");
        }
    }

    public String text() {
        return text;
    }

    public String[] fields() {
        if (text.contains(UNDECODED)) {
            throw error("not UTF-8 text; if it is an archive, unpack it, and otherwise save it as UTF-8");
        }
        return FIELD.matcher(text)
                .results()
                .map(field ->
                        field.group(1) == null ? field.group() : field.group(1).replace("\"\"", "\""))
                .toArray(String[]::new);
    }

    public int fieldCount() {
        return fields().length;
    }

    /** A field that holds a whole number from 0 to the limit. */
    public long whole(String field, String meaning, long limit) {
        return wholeIn(field)
                .filter(number -> number <= limit)
                .orElseThrow(() -> error(meaning + " is '" + field + "', not a whole number from 0 to " + limit));
    }

    /** Empty unless it is a whole number, such as {@code 1500} or {@code 1.5E+03}. */
    public static Optional<Long> wholeIn(String field) {
        try {
            return Optional.of(field).filter(NUMBER.asMatchPredicate()).map(number -> new BigDecimal(number)
                    .longValueExact());
        } catch (ArithmeticException fractionOrHuge) {
            return Optional.empty();
        }
    }

    public BadInputException error(String cause) {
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
