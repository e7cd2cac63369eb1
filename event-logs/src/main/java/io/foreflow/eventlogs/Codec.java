package io.foreflow.eventlogs;

import com.github.luben.zstd.ZstdInputStream;
import com.ning.compress.lzf.LZFInputStream;
import io.foreflow.common.BadInputException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4BlockInputStream;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;
import org.xerial.snappy.SnappyInputStream;

/** The ways that Spark and its users pack a log. Each is told by its first bytes, since files get renamed. */
public enum Codec {
    GZIP("1f8b"),
    ZSTD("28b52ffd"),
    LZ4("4c5a34426c6f636b"),
    LZF("5a560"),
    SNAPPY("82534e41505059"),
    /** An archive of logs, as the history server's Download button gives. */
    ZIP("504b0304");

    private static final int MAGIC_MAX_BYTES = 8;

    private final String magicHex;

    Codec(String magicHex) {
        this.magicHex = magicHex;
    }

    public static boolean isZip(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            return of(in.readNBytes(MAGIC_MAX_BYTES)).equals(Optional.of(ZIP));
        } catch (IOException e) {
            throw BadInputException.ofFile(file + ": cannot be read", e);
        }
    }

    /** Takes the stream over, and gives its unpacked bytes. */
    static InputStream unpack(InputStream file) throws IOException {
        InputStream in = new BufferedInputStream(file);
        in.mark(MAGIC_MAX_BYTES);
        Optional<Codec> codec = of(in.readNBytes(MAGIC_MAX_BYTES));
        in.reset();
        if (codec.isEmpty()) {
            return in;
        }
        try {
            return codec.get().open(in);
        } catch (LinkageError | SnappyError e) {
            in.close();
            throw new IOException(
                    "the library for " + codec.get().name().toLowerCase(Locale.ROOT) + " did not load from "
                            + System.getProperty("java.io.tmpdir")
                            + ", which must be writable, not full and not mounted noexec; name another directory with"
                            + " FOREFLOW_JAVA_OPTS=-Djava.io.tmpdir=DIR, or unpack the log first (" + e + ")",
                    e);
        }
    }

    private InputStream open(InputStream in) throws IOException {
        return switch (this) {
            case GZIP -> new GZIPInputStream(in);
            case ZSTD -> new ZstdInputStream(in);
            case LZ4 ->
                LZ4BlockInputStream.newBuilder().withStopOnEmptyBlock(false).build(in);
            case LZF -> new LZFInputStream(in);
            case SNAPPY -> {
                // Loads the library, which the stream would do only at its first read.
                Snappy.maxCompressedLength(0);
                yield new SnappyInputStream(in);
            }
            case ZIP -> throw new IOException("a zip archive; unzip it first");
        };
    }

    private static Optional<Codec> of(byte[] head) {
        String hex = HexFormat.of().formatHex(head);
        return Arrays.stream(values())
                .filter(codec -> hex.startsWith(codec.magicHex))
                .findFirst();
    }
}
