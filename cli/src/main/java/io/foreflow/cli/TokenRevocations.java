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
 * What an operator's directory knows of the revocations of tokens. A token names the last token revocation before it, so that their order
 * rests on no clock.
 */
record TokenRevocations(Path directory) {
    /** The last that a leader has told of. */
    private static final String HEARD = "voiding-heard";

    /** The highest that a token has named with no leader's word. The chart writes it too. */
    private static final String ASSUMED = "voiding-assumed";

    /** The next token revocation must have this number at least, to end every token that was made here. */
    long nextAt(Instant now) {
        return Stream.of(read(HEARD), read(ASSUMED))
                .flatMap(Optional::stream)
                .map(outlasted -> outlasted + 1)
                .reduce(now.getEpochSecond(), Math::max);
    }

    /** Returns the highest that it has heard of, which is an earlier leader's if the log has gone back. */
    long hear(long tokenRevocation) {
        return raise(HEARD, tokenRevocation);
    }

    /** For a token that is made with no leader at hand. A directory that has heard of none takes every token revocation to be in the past. */
    long lastKnownAt(Instant now) {
        return read(HEARD).orElseGet(() -> raise(ASSUMED, now.getEpochSecond() - 1));
    }

    private long raise(String name, long tokenRevocation) {
        long known = read(name).orElse(0L);
        try {
            if (tokenRevocation > known) {
                DurableFile.writePublic(directory.resolve(name), tokenRevocation + "\n");
            }
        } catch (IOException e) {
            // A mounted secret is read-only, and a shut-out must not depend on it.
            System.err.println(BadInputException.describe(
                    "foreflow: the last revocation of tokens is not noted in " + directory, e));
        }
        return Math.max(known, tokenRevocation);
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
