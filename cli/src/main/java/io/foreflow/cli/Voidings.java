package io.foreflow.cli;

import io.foreflow.common.BadInputException;
import io.foreflow.common.DurableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What an operator's directory knows of the voidings of tokens. A token names the last voiding before it, so that their order
 * rests on no clock.
 */
record Voidings(Path directory) {
    /** The last that a leader has told of. */
    private static final String HEARD = "voiding-heard";

    /** The highest that a token has named with no leader's word. The chart writes it too. */
    private static final String ASSUMED = "voiding-assumed";

    /** The next voiding must have this number at least, to end every token that was made here. */
    long nextAt(Instant now) {
        return Stream.of(read(HEARD), read(ASSUMED))
                .flatMap(Optional::stream)
                .map(outlasted -> outlasted + 1)
                .reduce(now.getEpochSecond(), Math::max);
    }

    /** Returns the highest that it has heard of, which is an earlier leader's if the log has gone back. */
    long hear(long voiding) {
        return raise(HEARD, voiding);
    }

    /** For a token that is made with no leader at hand. A directory that has heard of none takes every voiding to be in the past. */
    long lastKnownAt(Instant now) {
        return read(HEARD).orElseGet(() -> raise(ASSUMED, now.getEpochSecond() - 1));
    }

    private long raise(String name, long voiding) {
        long known = read(name).orElse(0L);
        try {
            if (voiding > known) {
                DurableFile.writePublic(directory.resolve(name), voiding + "\n");
            }
        } catch (IOException e) {
            // A mounted secret is read-only, and a shut-out must not depend on it.
            System.err.println(
                    BadInputException.describe("foreflow: the last voiding of tokens is not noted in " + directory, e));
        }
        return Math.max(known, voiding);
    }

    private Optional<Long> read(String name) {
        try {
            return Optional.of(
                    Long.parseLong(Files.readString(directory.resolve(name)).strip()));
        } catch (IOException | NumberFormatException none) {
            return Optional.empty();
        }
    }
}
