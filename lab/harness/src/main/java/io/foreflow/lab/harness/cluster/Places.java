package io.foreflow.lab.harness.cluster;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.lab.harness.launch.Sandbox;
import java.nio.file.Path;
import java.util.Optional;

/** Where a cluster's nodes listen and keep their files: all on this machine, or each on its own. */
public interface Places {
    /** A port that has not been handed out yet. */
    int port();

    /** The name or address at which other nodes reach a node's machine. */
    String machineOf(NodeId node);

    /** A loopback address of this cluster's own. */
    String loopback(int third, int fourth);

    /** For what must survive a crash. */
    Path directory(String path);

    /** For what is written much and never synced. */
    Path bulkDirectory(String path);

    Optional<TlsFiles> tls(NodeId node);

    static Places in(Sandbox sandbox) {
        return new Places() {
            @Override
            public int port() {
                return sandbox.port();
            }

            @Override
            public String machineOf(NodeId node) {
                return "127.0.0.1";
            }

            @Override
            public String loopback(int third, int fourth) {
                return sandbox.loopback(third, fourth);
            }

            @Override
            public Path directory(String path) {
                return sandbox.directory(path);
            }

            @Override
            public Path bulkDirectory(String path) {
                return sandbox.bulkDirectory(path);
            }

            @Override
            public Optional<TlsFiles> tls(NodeId node) {
                return Optional.empty();
            }
        };
    }
}
