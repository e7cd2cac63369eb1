package io.foreflow.protocol.roster;

import io.foreflow.common.BadInputException;
import io.foreflow.common.DiskAccess;
import io.foreflow.common.net.ThisMachine;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.common.tls.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** How a host joins a cluster by itself. */
public record JoinSettings(
        @Setting("A file from `foreflow token`. It is needed only until the host has joined.")
        Optional<Path> token,

        @Setting(
                "In place of a token: the cluster's authority, and a certificate from the site's own that has this host's name.")
        Optional<TlsFiles> site,

        @Setting("This host's name. By default `FOREFLOW_NAME`, or else the machine's.")
        Optional<String> name,

        @Setting(
                "The IP address that its fetches come from. By default `FOREFLOW_ADDRESS`, or its name's, or the one that reaches the controllers.")
        Optional<String> address,

        @Setting("Its rack's name. By default `FOREFLOW_RACK`, or what Hadoop's topology table or script says.")
        Optional<String> rack) {
    private static final int READ_SECONDS = 2;

    public JoinSettings {
        if (token.isPresent() == site.isPresent()) {
            throw new IllegalArgumentException("join needs either 'token' or 'site'");
        }
        name = name.or(() -> variable("FOREFLOW_NAME"));
        address = address.or(() -> variable("FOREFLOW_ADDRESS"));
        rack = rack.or(() -> variable("FOREFLOW_RACK"));
    }

    public JoinedFiles filesIn(Path state) {
        return new JoinedFiles(state, name.orElseGet(ThisMachine::hostName));
    }

    /** Reads the files at each call, since they may be replaced while a host waits. */
    Certificates readCredentials() {
        try {
            return DiskAccess.within(
                    READ_SECONDS,
                    () -> site.isPresent() ? Certificates.read(site.get()) : Token.read(token.orElseThrow()));
        } catch (IOException e) {
            throw BadInputException.ofFile("join: cannot read the token", e);
        }
    }

    private static Optional<String> variable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isEmpty());
    }
}
