package io.foreflow.cli;

import io.foreflow.common.BadInputException;
import io.foreflow.common.authority.Authority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code foreflow token}. */
@Command(name = "token", description = "Print a token with which any number of hosts can join, until it expires.")
final class TokenCommand implements Runnable {
    static final int USUAL_DAYS = 7;

    @Option(names = "--certs", paramLabel = "DIR", required = true, description = "The directory that `init` wrote.")
    private Path directory;

    @Option(names = "--days", paramLabel = "N", description = "How long it lasts (default: ${DEFAULT-VALUE}).")
    private int days = USUAL_DAYS;

    @Override
    public void run() {
        if (days < 1 || days > 7300) {
            throw new BadInputException("--days must be from 1 to 7300");
        }
        try {
            System.out.print(Authority.existing(directory).signer().token(Duration.ofDays(days)));
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot read the authority in " + directory, e);
        }
    }
}
