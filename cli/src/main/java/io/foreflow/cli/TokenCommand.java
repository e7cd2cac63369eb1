package io.foreflow.cli;

import io.foreflow.agent.server.AgentConfig;
import io.foreflow.common.BadInputException;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.authority.Signer;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.protocol.roster.RosterClient;
import io.foreflow.wire.roster.Order;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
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
            Signer signer = Authority.existing(directory).signer();
            List<X509Certificate> trusted = Certificates.listedIn(
                    TlsFiles.in(directory, TlsFiles.AUTHORITY).authority());
            System.out.print(signer.token(Instant.now(), Duration.ofDays(days), findLastTokenRevocation(), trusted));
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot read the authority in " + directory, e);
        }
    }

    /** Tokens may have been revoked from another copy of the directory, so the leader's word goes first. */
    private long findLastTokenRevocation() {
        TokenRevocations tokenRevocations = new TokenRevocations(directory);
        Path settings = directory.resolve("agent/agent.yaml");
        try {
            if (Files.exists(settings)) {
                List<Address> controllers =
                        SettingsFile.read(settings, AgentConfig.class).value().controllers();
                return tokenRevocations.hear(
                        RosterClient.askAsOperator(controllers, directory, Order.getDefaultInstance())
                                .policy()
                                .getTokenRevocation());
            }
        } catch (BadInputException e) {
            System.err.println("foreflow: " + e.getMessage()
                    + ". If hosts find this token void, make another once a leader answers");
        }
        return tokenRevocations.lastKnownAt(Instant.now());
    }
}
